package io.waveline.simulator.network;

/** The racks from {@code first} up to but excluding {@code end}: a rack, a pod, a region or all. */
public record RackRange(int first, int end) {
  public int size() {
    return end - first;
  }

  public boolean contains(int rack) {
    return rack >= first && rack < end;
  }

  public boolean contains(RackRange other) {
    return other.first >= first && other.end <= end;
  }
}
