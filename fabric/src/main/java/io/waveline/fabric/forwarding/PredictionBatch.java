package io.waveline.fabric.forwarding;

/** Selections that {@link MemberPredictor#predictRanks} predicts together, in columns. */
public final class PredictionBatch {
  public final int[] devices;

  /** See {@link MemberSet#getSignature}. */
  public final int[] signatures;

  public final HashInput[] inputs;

  /** The result: the rank of the selected member, or a negative number. */
  public final int[] ranks;

  public int size;

  public PredictionBatch(int capacity) {
    devices = new int[capacity];
    signatures = new int[capacity];
    inputs = new HashInput[capacity];
    ranks = new int[capacity];
  }

  /** Appends a selection without a result. */
  public void addSelection(int device, int signature, HashInput input) {
    devices[size] = device;
    signatures[size] = signature;
    inputs[size] = input;
    ranks[size] = MemberPredictor.UNPREDICTED;
    size++;
  }
}
