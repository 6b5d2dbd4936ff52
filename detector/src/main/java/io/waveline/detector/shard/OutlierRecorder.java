package io.waveline.detector.shard;

import static io.waveline.detector.shard.Predicates.testLess;
import static io.waveline.detector.shard.RecordTraits.ACK_ONLY;
import static io.waveline.detector.shard.RecordTraits.PACKET_SAMPLED;
import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.flow.RecordColumns;
import io.waveline.window.WindowContext;
import java.util.Arrays;

/**
 * Counts the outliers of a traced chunk on their links, and stores them with their paths, together
 * with the records of {@link TracedRecords#testRetained}.
 */
final class OutlierRecorder {

  private static final int HOP_CAPACITY_STEP = 1 << 14;

  private final long windowStartMs;
  private final int switchCount;
  private final int firstCoreHop;
  private final MaskedFlows masked;
  private final RecordColumns columns;
  private final RecordTraits traits;
  private final RecordScorer scorer;
  private final TracedRecords traced;
  private final OutlierStore store;
  private final int[] outlierFlows = new int[CAPACITY];

  OutlierRecorder(
      WindowContext context,
      MaskedFlows masked,
      RecordColumns columns,
      RecordTraits traits,
      RecordScorer scorer,
      TracedRecords traced,
      OutlierStore store) {
    this.masked = masked;
    this.columns = columns;
    this.traits = traits;
    this.scorer = scorer;
    this.traced = traced;
    this.store = store;
    windowStartMs = context.startMs();
    firstCoreHop = 2 * context.topology().getHostLinkCount();
    switchCount = context.topology().getSwitchCount();
  }

  /**
   * @param recordIncrements takes the outliers that are not masked to their links
   * @param loadCounts by row: 1 if the record counts as load, and otherwise 0
   */
  void recordOutliers(HopCounters counters, HopIncrements recordIncrements, int[] loadCounts) {
    int outlierCount = selectOutliers(traced.batch.size());
    OutlierStore.Page page = store.reserveEntries(outlierCount);
    writeFields(outlierCount, page, loadCounts);
    if (page.addresses != null) {
      writeAddresses(outlierCount, page.addresses, page.entryEnd / OutlierStore.ENTRY_LENGTH);
    }
    int hopEnd = writePaths(outlierCount, page);
    countOutliers(outlierCount, page, counters, recordIncrements);
    page.entryEnd += outlierCount * OutlierStore.ENTRY_LENGTH;
    page.hopEnd = hopEnd;

    for (int position = 0; position < traced.untracedOutlierCount; position++) {
      countUnmaskedOutlier(traced.untracedOutlierRows[position], recordIncrements);
    }
  }

  /** Level 0 adds to no link, and its count is never read. */
  private void countUnmaskedOutlier(int row, HopIncrements increments) {
    int level = scorer.levels[row];
    store.unmaskedCounts[level]++;
    increments.countWords[row] += HopIncrements.getOutlierWord(level);
  }

  private int selectOutliers(int flowCount) {
    int count = 0;
    for (int flow = 0; flow < flowCount; flow++) {
      outlierFlows[count] = flow;
      int row = traced.rows[flow];
      count += testLess(0, scorer.levels[row]) | traced.testRetained(row);
    }
    return count;
  }

  private void writeFields(int outlierCount, OutlierStore.Page page, int[] loadCounts) {
    int[] entries = page.entries;
    for (int position = 0; position < outlierCount; position++) {
      int row = traced.rows[outlierFlows[position]];
      int offset = page.entryEnd + position * OutlierStore.ENTRY_LENGTH;
      int isAckOnly = traits.testTrait(row, ACK_ONLY);
      int flags =
          OutlierFlow.ACK_ONLY * isAckOnly
              | OutlierFlow.PACKET_SAMPLED * traits.testTrait(row, PACKET_SAMPLED)
              | OutlierFlow.SCORED * scorer.scoredCounts[row]
              | OutlierFlow.REFERENCE * traced.testReference(row)
              | OutlierFlow.TCP_FLAGS * testLess(0, columns.tcpFlags[row])
              | OutlierFlow.SYN * testLess(0, columns.tcpFlags[row] & RecordTraits.SYN);
      entries[offset + OutlierStore.HASH] = traits.getFlowHash(row);
      entries[offset + OutlierStore.PORTS] =
          Integer.rotateLeft(
              columns.sourcePort[row] << 16 | columns.destinationPort[row], 16 * isAckOnly);
      entries[offset + OutlierStore.ATTRIBUTES] =
          OutlierStore.packAttributes(scorer.servicePorts[row], flags, scorer.levels[row]);
      entries[offset + OutlierStore.SOURCE_HOST] = switchCount + (traits.senderLinks[row] >> 1);
      entries[offset + OutlierStore.DESTINATION_HOST] =
          switchCount + (traits.receiverLinks[row] >> 1);
      entries[offset + OutlierStore.END_OFFSET_MS] =
          Math.clamp(
              columns.endUs[row] / 1000 - windowStartMs, Integer.MIN_VALUE, Integer.MAX_VALUE);
      entries[offset + OutlierStore.DURATION_MS_BITS] =
          Float.floatToRawIntBits((columns.endUs[row] - columns.startUs[row]) * 1e-3f);
      entries[offset + OutlierStore.OCTETS_BITS] =
          Float.floatToRawIntBits((float) columns.octets[row]);
      entries[offset + OutlierStore.SAMPLING_INTERVAL] = traits.samplingIntervals[row];
      entries[offset + OutlierStore.CORRECTION] = scorer.corrections[row];
      entries[offset + OutlierStore.RESOLUTION_US] = columns.timeResolutionUs[row];
      entries[offset + OutlierStore.PACKETS] =
          Math.clamp(columns.packets[row], 0, Integer.MAX_VALUE);
      entries[offset + OutlierStore.LOAD_BYTES_BITS] =
          Float.floatToRawIntBits(traits.loadBytes[row] * loadCounts[row]);
      entries[offset + OutlierStore.SIZE_COUNTER] = scorer.sizeCounters[row];
      entries[offset + OutlierStore.LONG_COUNTER] = scorer.longCounters[row];
    }
  }

  private void writeAddresses(int outlierCount, long[] addresses, int firstEntry) {
    for (int position = 0; position < outlierCount; position++) {
      int row = traced.rows[outlierFlows[position]];
      int offset = (firstEntry + position) * OutlierStore.ADDRESSES_LENGTH;
      // The source of an ACK is the destination of the data.
      int sourceIndex = 2 * traits.testTrait(row, ACK_ONLY);
      addresses[offset + sourceIndex] = columns.sourceHigh[row];
      addresses[offset + sourceIndex + 1] = columns.sourceLow[row];
      addresses[offset + 2 - sourceIndex] = columns.destinationHigh[row];
      addresses[offset + 3 - sourceIndex] = columns.destinationLow[row];
    }
  }

  /** Returns the end of the hops in {@code page}. */
  private int writePaths(int outlierCount, OutlierStore.Page page) {
    int end = page.hopEnd;
    for (int position = 0; position < outlierCount; position++) {
      int flow = outlierFlows[position];
      if (end + 2 * PathColumns.MAX_HOP_COUNT > page.hops.length) {
        page.hops = Arrays.copyOf(page.hops, end + HOP_CAPACITY_STEP);
      }
      end = traced.getPaths(flow, 0).copyHops(flow, 0, page.hops, end);
      end = traced.getPaths(flow, 1).copyHops(flow, 1, page.hops, end);
      page.entries[page.entryEnd + position * OutlierStore.ENTRY_LENGTH + OutlierStore.END_HOP] =
          end;
    }
    return end;
  }

  private void countOutliers(
      int outlierCount, OutlierStore.Page page, HopCounters counters, HopIncrements increments) {
    int[] entries = page.entries;
    int firstHop = page.hopEnd;
    for (int position = 0; position < outlierCount; position++) {
      int flow = outlierFlows[position];
      int row = traced.rows[flow];
      int offset = page.entryEnd + position * OutlierStore.ENTRY_LENGTH;
      int endHop = entries[offset + OutlierStore.END_HOP];
      int level = scorer.levels[row];
      if (masked.isMaskedFlow(flow)) {
        OutlierStore.setMasked(entries, offset);

        if (level > 0) {
          countMaskedHops(page.hops, firstHop, endHop, level, traced.weights[flow], counters);
        }
      } else {
        countUnmaskedOutlier(row, increments);
      }
      firstHop = endHop;
    }
  }

  private void countMaskedHops(
      int[] hops, int firstHop, int endHop, int level, int weight, HopCounters counters) {
    for (int index = firstHop; index < endHop; index++) {
      if (masked.isMaskedHop(hops[index] >> 1)) {
        int hop = hops[index] >> 1;
        counters.addCounts(
            hop,
            hops[index] & 1,
            (hop < firstCoreHop ? 1 : weight) * HopIncrements.getOutlierWord(level));
      }
    }
  }
}
