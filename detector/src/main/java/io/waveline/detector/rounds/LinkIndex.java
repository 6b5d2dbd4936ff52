package io.waveline.detector.rounds;

/** Maps global link indexes to the slots of tables that hold only some links. */
public sealed interface LinkIndex permits RangeIndex, FetchedIndex {
  int getSlot(int link);

  /** Returns the row of {@code directedLink} in a table with two rows in each slot. */
  default int getRow(int directedLink) {
    return 2 * getSlot(directedLink >> 1) + (directedLink & 1);
  }
}
