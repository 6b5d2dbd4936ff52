package io.waveline.simulator.scenario;

import java.util.Arrays;
import java.util.Locale;

/** A way in which one switch's export differs from the scenario's. */
public enum ExportVariant {
  NETFLOW9,
  /** NetFlow v9 from a source port that changes. */
  PROXY,
  EGRESS_METERING,
  BIDIRECTIONAL_METERING,
  ADDRESS_ORDER_DIRECTION,
  FIXED_START,
  LONG_TIMEOUT,
  MESSAGE_SEQUENCE,
  INCLUSIVE_SEQUENCE,
  CONSTANT_SEQUENCE,
  TEMPLATE_SAMPLING,
  PHYSICAL_INTERFACES,
  LAYER2_OCTETS,
  NANOSECOND_FRACTION,
  SECOND_TIMESTAMPS,
  IMPOSSIBLE_COUNTERS;

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  static ExportVariant parseLabel(String label) {
    return Arrays.stream(values())
        .filter(variant -> variant.getLabel().equals(label))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "variants has the unknown key %s; expected one of %s"
                        .formatted(
                            label, Arrays.stream(values()).map(ExportVariant::getLabel).toList())));
  }
}
