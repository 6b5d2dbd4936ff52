package io.waveline.flow.decoding;

/**
 * A field of bytes in the records of a {@link DataSet}. A template has at most one that is read.
 *
 * @param offset of a fixed-length field in its record
 * @param length of a fixed-length field
 * @param followingRun for a variable-length field, the index of the run of fixed-length fields that
 *     follows it; otherwise 0
 */
record OctetField(int offset, int length, int followingRun) {
  byte[] getData(DataSet set) {
    return followingRun == 0 ? set.data : set.sectionData;
  }

  int getStart(DataSet set, int recordIndex) {
    return followingRun == 0
        ? set.offset + recordIndex * set.recordLength + offset
        : set.sectionBounds.getInt(2 * recordIndex);
  }

  int getLimit(DataSet set, int recordIndex) {
    return followingRun == 0
        ? getStart(set, recordIndex) + length
        : set.sectionBounds.getInt(2 * recordIndex + 1);
  }
}
