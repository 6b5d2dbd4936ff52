package io.waveline.fabric.hashing;

import io.waveline.fabric.forwarding.HashInput;

/** How a switch sorts a key's fields, so that both directions of a flow get the same hash. */
public enum KeyOrder {
  UNSORTED,
  /** The lower address comes first, and so does the lower port. */
  SORTED_FIELDS,
  /** The lower address comes first, with its own port. */
  SORTED_ENDPOINTS;

  public HashInput sortFields(HashInput input) {
    return switch (this) {
      case UNSORTED -> input;
      case SORTED_FIELDS ->
          input.swapFields(
              input.isSourceGreater(), input.getSourcePort() > input.getDestinationPort());
      case SORTED_ENDPOINTS -> input.swapFields(input.isSourceGreater(), input.isSourceGreater());
    };
  }
}
