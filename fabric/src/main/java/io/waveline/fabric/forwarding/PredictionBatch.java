package io.waveline.fabric.forwarding;

/**
 * Selections that {@link MemberPredictor#predictRanks} predicts together, in columns. The keys stay
 * in the caller's columns of flows.
 */
public final class PredictionBatch {
  public final int[] devices;

  /** See {@link MemberSet#getSignature}. */
  public final int[] signatures;

  /** See {@link HashInput#ingressIfindex}. */
  public final int[] ingressIfindexes;

  /** The result: the rank of the selected member, or a negative number. */
  public final int[] ranks;

  public int size;

  private final int[] flows;

  // By flow.
  private AddressColumns sources = new AddressColumns(0);
  private AddressColumns destinations = sources;
  private int[] ports = {};
  private int[] protocols = {};

  private int portRotation;

  public PredictionBatch(int capacity) {
    devices = new int[capacity];
    signatures = new int[capacity];
    ingressIfindexes = new int[capacity];
    flows = new int[capacity];
    ranks = new int[capacity];
  }

  /** Removes all selections. The arguments are those of {@link HashKeys#setKeys}. */
  public void setKeys(
      AddressColumns sources,
      AddressColumns destinations,
      int[] ports,
      int portRotation,
      int[] protocols) {
    this.sources = sources;
    this.destinations = destinations;
    this.ports = ports;
    this.portRotation = portRotation;
    this.protocols = protocols;
    size = 0;
  }

  /** Appends a selection without a result. */
  public void addSelection(int device, int signature, int flow, int ingressIfindex) {
    devices[size] = device;
    signatures[size] = signature;
    flows[size] = flow;
    ingressIfindexes[size] = ingressIfindex;
    ranks[size] = MemberPredictor.UNPREDICTED;
    size++;
  }

  public long getSourceHigh(int index) {
    return sources.highs[flows[index]];
  }

  public long getSourceLow(int index) {
    return sources.lows[flows[index]];
  }

  public long getDestinationHigh(int index) {
    return destinations.highs[flows[index]];
  }

  public long getDestinationLow(int index) {
    return destinations.lows[flows[index]];
  }

  /** See {@link Ecmp#packPorts}. */
  public int getPorts(int index) {
    return Integer.rotateLeft(ports[flows[index]], portRotation);
  }

  public int getProtocol(int index) {
    return protocols[flows[index]];
  }

  public HashInput createInput(int index) {
    return new HashInput(
        getSourceHigh(index),
        getSourceLow(index),
        getDestinationHigh(index),
        getDestinationLow(index),
        getPorts(index),
        getProtocol(index),
        ingressIfindexes[index]);
  }
}
