package io.waveline.fabric.forwarding;

/** What is known about the selections of switches whose hash the inventory calls opaque. */
public interface MemberPredictor {
  /** In place of a link. It differs from {@code Topology.NONE} and {@code AMBIGUOUS}. */
  int UNPREDICTED = -3;

  MemberPredictor NONE =
      new MemberPredictor() {
        @Override
        public boolean hasModel(int device) {
          return false;
        }

        @Override
        public int predictLink(int device, MemberSet members, HashInput input) {
          return UNPREDICTED;
        }
      };

  /** Returns false if {@link #predictLink} predicts nothing for switch {@code device}. */
  boolean hasModel(int device);

  /** Returns the directed link that switch {@code device} selects, or {@link #UNPREDICTED}. */
  int predictLink(int device, MemberSet members, HashInput input);

  /** A faster form of {@link #predictLink}, which may leave any selection without a result. */
  default void predictRanks(PredictionBatch batch) {}
}
