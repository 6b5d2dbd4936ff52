package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.KeyField;
import java.util.ArrayList;
import java.util.List;

/** A linear map from a subspace of the {@link KeyField} vectors to 32-bit images, over GF(2). */
final class BinaryBasis {
  private final List<Row> rows = new ArrayList<>();

  /** No later row has the pivot bit. */
  private record Row(long[] vector, int pivotWord, long pivotMask, int image) {}

  int getDimension() {
    return rows.size();
  }

  /**
   * Replaces {@code vector} by the canonical element of its coset, and returns the image of the
   * difference.
   */
  int reduceVector(long[] vector) {
    int image = 0;
    for (Row row : rows) {
      if ((vector[row.pivotWord] & row.pivotMask) != 0) {
        image ^= row.image;
        for (int word = 0; word < KeyField.WORD_COUNT; word++) {
          vector[word] ^= row.vector[word];
        }
      }
    }
    return image;
  }

  /** Maps {@code vector} to {@code image}, and returns false if it already had an image. */
  boolean addVector(long[] vector, int image) {
    long[] residue = vector.clone();
    int residueImage = image ^ reduceVector(residue);
    for (int word = 0; word < residue.length; word++) {
      if (residue[word] != 0) {
        rows.add(new Row(residue, word, Long.lowestOneBit(residue[word]), residueImage));
        return true;
      }
    }
    return false;
  }
}
