package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.window.Parallelism;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The summary of {@link Round#EVIDENCE}. When the flows exceed a byte limit, all hash limits of the
 * query are lowered by one factor, which gives the same result for any order of merges. One limit
 * for all flows would instead keep those of the busiest links, whose own limits are low.
 */
public final class EvidenceSummary {
  static final int MAX_FLOW_BYTES = 16 << 20;
  private static final int FLOWS_PER_TASK = 4096;

  private final GroupHistograms histograms = new GroupHistograms();
  private final CounterMap levelCounts = new CounterMap();

  private final CounterMap linkReports = new CounterMap();
  private final CounterMap deferredCounts = new CounterMap();

  /**
   * Each is followed by its rank: its hash over its hash limit, in the unit of the retained share.
   */
  private final List<byte[]> flows = new ArrayList<>();

  private @Nullable List<OutlierFlow> decodedFlows;

  /** The factor on the query's hash limits, in units of 1 / {@link OutlierFlow#HASH_RANGE}. */
  private int retainedShare = OutlierFlow.HASH_RANGE;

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

  /** Returns the hash below which the summary has all flows that {@code hashLimit} asks for. */
  public int scaleHashLimit(int hashLimit) {
    return (int) ((long) hashLimit * retainedShare / OutlierFlow.HASH_RANGE);
  }

  /** {@code hashLimit} is the highest limit of the query that includes {@code flow}. */
  public void addFlow(OutlierFlow flow, int hashLimit) {
    byte[] encoded = flow.encode();
    byte[] ranked = Arrays.copyOf(encoded, encoded.length + Integer.BYTES);
    LittleEndian.putInt(
        ranked, encoded.length, (int) ((long) flow.hash() * OutlierFlow.HASH_RANGE / hashLimit));
    flows.add(ranked);
  }

  /** Returns the flows of a merged summary in ascending order of hash. */
  public List<OutlierFlow> decodeFlows() {
    return decodedFlows != null ? decodedFlows : decodeRange(0, flows.size());
  }

  /** Does the work of {@link #decodeFlows} on several threads. No flow may be added afterwards. */
  public EvidenceSummary decodeInAdvance(Parallelism parallelism) {
    decodedFlows =
        parallelism.mapRanges(flows.size(), FLOWS_PER_TASK, this::decodeRange).stream()
            .flatMap(List::stream)
            .toList();
    return this;
  }

  private List<OutlierFlow> decodeRange(int start, int end) {
    return flows.subList(start, end).stream().map(OutlierFlow::decode).toList();
  }

  public byte[] encode() {
    truncateFlows();
    BinaryWriter writer = Round.EVIDENCE.createWriter();
    histograms.writeTo(writer);
    levelCounts.writeTo(writer);

    linkReports.writeTo(writer);
    deferredCounts.writeTo(writer);
    return writer
        .writeVarLong(retainedShare)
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
      merged.retainedShare = Math.min(merged.retainedShare, reader.readVarInt());
      merged.flows.addAll(reader.readList(BinaryReader::readBytes));
    }
    merged.truncateFlows();
    return merged;
  }

  private void truncateFlows() {
    if (flows.stream().mapToLong(flow -> flow.length).sum() > MAX_FLOW_BYTES) {
      retainedShare = Math.min(retainedShare, findFirstExcessRank());
    }
    flows.removeIf(flow -> getRank(flow) >= retainedShare);
    sortFlows();
  }

  /** Returns the lowest rank up to which the flows exceed the byte limit. */
  private int findFirstExcessRank() {
    long[] keys =
        flows.stream()
            .mapToLong(flow -> (long) getRank(flow) << Integer.SIZE | flow.length)
            .sorted()
            .toArray();
    int index = 0;
    for (long byteCount = 0; byteCount <= MAX_FLOW_BYTES; index++) {
      byteCount += (int) keys[index];
    }
    return (int) (keys[index - 1] >> Integer.SIZE);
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

  private static int getRank(byte[] flow) {
    return LittleEndian.getInt(flow, flow.length - Integer.BYTES);
  }

  private static int getHash(byte[] flow) {
    return LittleEndian.getInt(flow, 0);
  }
}
