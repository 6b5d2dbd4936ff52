package io.waveline.coverage;

import io.waveline.common.IpAddress;

/**
 * The streams of one exporter that fall silent together. Most exporters have only index 0; see
 * {@link SourceAssignment}.
 */
record Source(IpAddress address, int index) implements Comparable<Source> {
  @Override
  public int compareTo(Source other) {
    int order = address.compareTo(other.address);
    return order != 0 ? order : Integer.compare(index, other.index);
  }
}
