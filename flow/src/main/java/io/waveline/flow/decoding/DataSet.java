package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;

/** The fixed-length records of one set and what they need from their message; reused. */
final class DataSet {
  /** Receives each record in turn. Escape analysis does not reliably remove a new one. */
  final FlowRecord record = new FlowRecord();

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
