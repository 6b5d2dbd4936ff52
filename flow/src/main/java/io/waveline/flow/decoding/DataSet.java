package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The fixed-length records of one set and what they need from their message; reused. */
final class DataSet {
  static final long VARYING_INTERVAL = Long.MAX_VALUE;

  /** With {@link #checkedVersion}: the template whose further sets need only their own bounds. */
  @Nullable Template checkedTemplate;

  long checkedVersion;

  byte[] data = {};
  int offset;
  int recordLength;
  int recordCount;
  long exportTimeMs;
  int exportUptimeMs;

  /** Flags to set in every record. */
  int flags;

  boolean hasNanosecondFractions;

  /**
   * The start and the end of each record's variable-length {@link PacketSection} in {@link
   * #sectionData}.
   */
  final IntArrayList sectionBounds = new IntArrayList();

  byte[] sectionData = {};

  /**
   * The {@link ExporterOptions#getInterval interval} of every record, or {@link #VARYING_INTERVAL}.
   */
  long uniformInterval;

  private ExporterOptions options = ExporterOptions.EMPTY;
  private ExporterOptions sharedOptions = ExporterOptions.EMPTY;
  private int templateId;
  private long domain;

  /** {@code sharedOptions} has what all domains of the exporter announce. */
  void setOptions(
      ExporterOptions options, ExporterOptions sharedOptions, int templateId, long domain) {
    this.options = options;
    this.sharedOptions = sharedOptions;
    this.templateId = templateId;
    this.domain = domain;
    uniformInterval =
        options.hasRecordScopes || sharedOptions.hasRecordScopes
            ? VARYING_INTERVAL
            : findInterval(-1, 0, 0);
  }

  /** Returns the announced interval, or 0. {@code samplerId} is negative if the record has none. */
  int findInterval(long samplerId, FlowRecord record, int logicalIngress, int logicalEgress) {
    boolean isEgress = (record.flags & FlowRecord.EGRESS) != 0;
    return findInterval(
        samplerId,
        isEgress ? selectScope(logicalEgress, record.egressIfindex) : 0,
        selectScope(logicalIngress, record.ingressIfindex));
  }

  /** An options record can announce an interval for a LAG or for its member. */
  private int selectScope(int logicalIfindex, int physicalIfindex) {
    return logicalIfindex != physicalIfindex
            && (options.hasInterfaceInterval(logicalIfindex)
                || sharedOptions.hasInterfaceInterval(logicalIfindex))
        ? logicalIfindex
        : physicalIfindex;
  }

  private int findInterval(long samplerId, int egressIfindex, int ingressIfindex) {
    int interval =
        options.getInterval(samplerId, egressIfindex, ingressIfindex, templateId, domain);
    return interval > 0
        ? interval
        : ExporterOptions.selectInterval(
            interval,
            sharedOptions.getInterval(
                samplerId, egressIfindex, ingressIfindex, templateId, domain));
  }
}
