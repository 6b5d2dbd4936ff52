package io.waveline.flow.decoding;

/** The fixed-length records of one set and what they need from their message; reused. */
final class DataSet {
  byte[] data = {};
  int offset;
  int recordLength;
  int recordCount;
  long exportTimeMs;
  int exportUptimeMs;

  /** Flags to set in every record. */
  int flags;

  ExporterOptions options = ExporterOptions.EMPTY;
}
