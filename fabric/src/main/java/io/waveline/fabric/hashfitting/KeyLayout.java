package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.KeyField;
import io.waveline.fabric.hashing.KeyOrder;
import io.waveline.fabric.hashing.LinearHash;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The positions of a key's fields in the bytes that a switch hashes. Constant bytes, such as the
 * protocol or a seed, matter only by the distance that they put between the fields and the end.
 *
 * @param positions in the order of the bytes
 */
record KeyLayout(List<Position> positions, KeyOrder keyOrder, boolean isIpv4) {
  /** {@code offset} is the number of bytes after the field. */
  record Position(KeyField field, int offset) {}

  boolean usesIngress() {
    return positions.stream().anyMatch(position -> position.field == KeyField.INGRESS);
  }

  LinearHash createFunction(Checksum checksum) {
    int[] columns = new int[KeyField.BIT_COUNT];
    for (Position position : positions) {
      for (int bit = 0; bit < Byte.SIZE * position.field.getByteCount(isIpv4); bit++) {
        columns[position.field.firstBit + bit] =
            checksum.hashByte(1 << (bit % Byte.SIZE), position.offset + bit / Byte.SIZE);
      }
    }
    String fields =
        positions.stream()
            .map(position -> position.field.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(" "));
    return new LinearHash(
        "%s of %s(%s)"
            .formatted(checksum.name, keyOrder == KeyOrder.UNSORTED ? "" : "sorted ", fields),
        keyOrder,
        checksum.width,
        0,
        columns);
  }
}
