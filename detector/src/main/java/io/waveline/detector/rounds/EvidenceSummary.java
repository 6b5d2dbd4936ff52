package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import io.waveline.detector.scoring.GroupHistograms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The summary of {@link Round#EVIDENCE}. When the flows exceed a byte limit, those with the highest
 * hashes are dropped, which gives the same result for any order of merges.
 */
public final class EvidenceSummary {
  private static final int MAX_FLOW_BYTES = 16 << 20;

  private final GroupHistograms histograms = new GroupHistograms();
  private final CounterMap levelCounts = new CounterMap();

  private final CounterMap linkReports = new CounterMap();
  private final CounterMap deferredCounts = new CounterMap();
  private final List<byte[]> flows = new ArrayList<>();
  private int hashLimit = OutlierFlow.HASH_RANGE;

  /** Returns the histograms of the outliers of excluded links that are not masked. */
  public GroupHistograms getExcludedHistograms() {
    return histograms;
  }

  /** Returns the number of outliers by level, without those of masked and excluded links. */
  public CounterMap getLevelCounts() {
    return levelCounts;
  }

  /** Returns the hops of opaque paths that switches reported, keyed by {@link ReportKeys}. */
  public CounterMap getLinkReports() {
    return linkReports;
  }

  /** Returns the counters of {@link CountSummary#addDeferredCounts}. */
  public CounterMap getDeferredCounts() {
    return deferredCounts;
  }

  /** Returns the flow hash from which all outliers were dropped. */
  public int getHashLimit() {
    return hashLimit;
  }

  public void addFlow(OutlierFlow flow) {
    flows.add(flow.encode());
  }

  /** Returns the flows of a merged summary in ascending order of hash. */
  public List<OutlierFlow> decodeFlows() {
    return flows.stream().map(OutlierFlow::decode).toList();
  }

  public byte[] encode() {
    truncateFlows();
    BinaryWriter writer = Round.EVIDENCE.createWriter();
    histograms.writeTo(writer);
    levelCounts.writeTo(writer);

    linkReports.writeTo(writer);
    deferredCounts.writeTo(writer);
    return writer
        .writeVarLong(hashLimit)
        .writeList(flows, (flow, _) -> writer.writeBytes(flow))
        .toByteArray();
  }

  public static EvidenceSummary merge(List<BinaryReader> readers) {
    EvidenceSummary merged = new EvidenceSummary();
    for (BinaryReader reader : readers) {
      merged.histograms.addFrom(reader);
      merged.levelCounts.addFrom(reader);

      merged.linkReports.addFrom(reader);
      merged.deferredCounts.addFrom(reader);
      merged.hashLimit = Math.min(merged.hashLimit, reader.readVarInt());
      merged.flows.addAll(reader.readList(BinaryReader::readBytes));
    }
    merged.truncateFlows();
    return merged;
  }

  private void truncateFlows() {
    sortFlows();
    long byteCount = 0;
    for (byte[] flow : flows) {
      byteCount += flow.length;
      if (byteCount > MAX_FLOW_BYTES) {
        hashLimit = Math.min(hashLimit, getHash(flow));
        break;
      }
    }
    flows.removeIf(flow -> getHash(flow) >= hashLimit);
  }

  /**
   * Sorts by hash, as primitive keys so that each flow is read once, and equal hashes by content.
   */
  private void sortFlows() {
    byte[][] unsorted = flows.toArray(byte[][]::new);
    long[] keys = new long[unsorted.length];
    Arrays.setAll(keys, index -> (long) getHash(unsorted[index]) << Integer.SIZE | index);
    Arrays.sort(keys);
    for (int start = 0, end = 0; start < keys.length; start = end) {
      for (; end < keys.length && keys[end] >> Integer.SIZE == keys[start] >> Integer.SIZE; end++) {
        flows.set(end, unsorted[(int) keys[end]]);
      }
      if (end - start > 1) {
        flows.subList(start, end).sort(Arrays::compare);
      }
    }
  }

  private static int getHash(byte[] flow) {
    return LittleEndian.getInt(flow, 0);
  }
}
