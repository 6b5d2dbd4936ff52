package io.waveline.detector.candidate;

import io.waveline.detector.scoring.Severity;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * The outliers of one link that some causes explain. Every candidate that has the link as a sibling
 * reads them, and few cells of a cause are nonzero, so only those are stored, in flat arrays.
 */
final class Overlaps {
  static final Overlaps NONE = new Overlaps();

  /** Receives a cause's nonzero count in one cell. */
  interface CountVisitor {
    void visitCount(int causeIndex, int cell, float count);
  }

  // By nonzero count.
  private final IntArrayList causeIndexes = new IntArrayList(0);
  private final IntArrayList cells = new IntArrayList(0);
  private final FloatArrayList counts = new FloatArrayList(0);

  private int causeCount;

  void addCause(int causeIndex, float[] countsByCell) {
    causeCount++;
    for (int cell = 0; cell < countsByCell.length; cell++) {
      if (countsByCell[cell] != 0) {
        causeIndexes.add(causeIndex);
        cells.add(cell);
        counts.add(countsByCell[cell]);
      }
    }
  }

  int getCauseCount() {
    return causeCount;
  }

  /**
   * Visits the counts of {@code includedCauses} from {@code firstBand} on, in the order of their
   * addition.
   */
  void forEachCount(BitSet includedCauses, int firstBand, CountVisitor visitor) {
    for (int index = 0; index < counts.size(); index++) {
      int cell = cells.getInt(index);
      if (cell % Severity.BAND_COUNT >= firstBand
          && includedCauses.get(causeIndexes.getInt(index))) {
        visitor.visitCount(causeIndexes.getInt(index), cell, counts.getFloat(index));
      }
    }
  }
}
