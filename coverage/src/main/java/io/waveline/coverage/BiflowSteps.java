package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Learns whether a stream's numbers count flows of one or two records each. The step between two
 * messages then lies between half and all of the records of one of them, and changes with their
 * size. The steps of loss are constant, or independent of the sizes.
 */
final class BiflowSteps {
  /** A step that does not fit takes this much from the evidence too. */
  private static final int MIN_EVIDENCE = 4;

  private static final int MAX_EVIDENCE = 4 * MIN_EVIDENCE;

  /** The latest step that added to the evidence. */
  private int referenceStep;

  private int evidence;

  /** Adds the {@code step} from a message of {@code size} records to one of {@code nextSize}. */
  void addStep(int size, int nextSize, int step) {
    if (size == 0 || nextSize == 0) {
      return;
    }
    if (!fitsSize(step, size) && !fitsSize(step, nextSize)) {
      // A deficit keeps the chance fits of lasting heavy loss from adding up.
      evidence = Math.max(-MAX_EVIDENCE, evidence - MIN_EVIDENCE);
    } else if (4L * Math.min(step, referenceStep) < 3L * Math.max(step, referenceStep)) {
      evidence = Math.min(MAX_EVIDENCE, evidence + 1);
      referenceStep = step;
    }
  }

  private static boolean fitsSize(int step, int size) {
    return step <= size && 2L * step >= size;
  }

  boolean excludesLoss() {
    return evidence >= MIN_EVIDENCE;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(referenceStep).writeSignedVarLong(evidence);
  }

  void readState(BinaryReader reader) {
    referenceStep = reader.readVarInt();
    evidence = (int) reader.readSignedVarLong();
  }
}
