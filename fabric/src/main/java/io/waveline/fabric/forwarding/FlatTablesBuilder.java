package io.waveline.fabric.forwarding;

import static io.waveline.fabric.forwarding.FlatTables.HEADER_LENGTH;
import static io.waveline.fabric.forwarding.FlatTables.PAGE_LENGTH;

import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Builds {@link FlatTables}. Rows, pages and members are only appended, so the tables of earlier
 * views share the arrays and stay valid while other threads read them.
 */
public final class FlatTablesBuilder {
  private final Topology topology;
  private final int pageCount;
  private final IntArrayList headers;
  private final IntArrayList rows;
  private final IntArrayList pages;
  private final LongArrayList members;
  private final long initialSizeBytes;

  // Keys are runs: pairs of first class and entry.
  private final Object2IntMap<int[]> rowOffsets = createArrayMap();
  private final Object2IntMap<int[]> pageOffsets = createArrayMap();

  /** Starts with a copy of {@code tables}. */
  public FlatTablesBuilder(Topology topology, int classCount, FlatTables tables) {
    this.topology = topology;
    pageCount = Math.ceilDiv(classCount, PAGE_LENGTH);
    headers = new IntArrayList(tables.headers());
    rows = new IntArrayList(tables.rows());
    pages = new IntArrayList(tables.pages());
    members = new LongArrayList(tables.members());
    initialSizeBytes = getTotalSizeBytes();
  }

  /** Starts with switches that have only unresolved entries. */
  static FlatTablesBuilder createEmpty(Topology topology, EcmpHash[] hashes, int classCount) {
    int[] headers = new int[HEADER_LENGTH * topology.getSwitchCount()];
    for (int index = 0; index < topology.getSwitchCount(); index++) {
      Device device = topology.getDevice(index);
      headers[HEADER_LENGTH * index + FlatTables.SEED] =
          device.ecmpHash() == EcmpHash.CRC32
              ? Ecmp.computeCrc32SeedTerm(device.ecmpSeed())
              : device.ecmpSeed();
      headers[HEADER_LENGTH * index + FlatTables.HASH_FUNCTION] =
          switch (hashes[index]) {
            case MURMUR3 -> FlatTables.MURMUR3;
            case CRC32 -> FlatTables.CRC32;
            case LINUX_POLICY1, LINUX_POLICY3 -> FlatTables.LINUX;
            case OPAQUE -> FlatTables.OPAQUE;
          };
    }
    int[] unresolvedRow = new int[Math.ceilDiv(classCount, PAGE_LENGTH)];
    return new FlatTablesBuilder(
        topology,
        classCount,
        new FlatTables(headers, unresolvedRow, new int[PAGE_LENGTH], new long[1]));
  }

  /**
   * Appends the members of switch {@code device}. One whose hash is distrusted stays unresolved.
   */
  public void setTable(int device, DeviceTable table) {
    if (getTables().isDistrusted(device)) {
      headers.set(HEADER_LENGTH * device + FlatTables.ROW_OFFSET, FlatTables.UNRESOLVED_ROW_OFFSET);
      return;
    }
    int memberOffset = members.size();
    boolean isLinux = getTables().isLinux(device);
    boolean isOpaque = getTables().isLearnable(device);

    Object2IntMap<int[]> groupEntries = createArrayMap();
    int[] entries = new int[table.timelines.length];
    for (int index = 0; index < entries.length; index++) {
      GroupTimeline timeline = table.timelines[index];
      int[] group = timeline.getLatestGroup();
      int entry =
          isLinux && group.length > 1
              ? FlatTables.UNRESOLVED
              : groupEntries.computeIfAbsent(
                  group, _ -> appendGroup(group, memberOffset, isOpaque));
      boolean isChanged =
          entry != FlatTables.UNRESOLVED && timeline.getLastChangeMs() > table.firstRouteMs;
      entries[index] = isChanged ? entry | FlatTables.CHANGED_FLAG : entry;
    }
    int[] runs = new int[2 * table.runStarts.length];
    for (int run = 0; run < table.runStarts.length; run++) {
      runs[2 * run] = table.runStarts[run];
      runs[2 * run + 1] = entries[table.layout.timelineIndexes[run]];
    }
    setHeader(device, memberOffset, runs);
  }

  /** Adds a node after the switches and returns its index. */
  public int addNode() {
    headers.addElements(headers.size(), new int[HEADER_LENGTH]);
    return headers.size() / HEADER_LENGTH - 1;
  }

  /** Gives a node one empty member for each range of classes, and returns the first one's index. */
  public int setRanges(int node, int[] rangeStarts) {
    int memberOffset = members.size();
    int[] runs = new int[2 * rangeStarts.length];
    for (int range = 0; range < rangeStarts.length; range++) {
      runs[2 * range] = rangeStarts[range];
      runs[2 * range + 1] =
          range <= FlatTables.MAX_GROUP_OFFSET
              ? range << FlatTables.GROUP_SIZE_BITS | 1
              : FlatTables.UNRESOLVED;
      members.add(FlatTables.EMPTY_MEMBER);
    }
    setHeader(node, memberOffset, runs);
    return memberOffset;
  }

  public long getMember(int index) {
    return members.getLong(index);
  }

  public void setMember(int index, long member) {
    members.set(index, member);
  }

  /** Returns tables that later calls of {@link #setTable} do not affect. */
  FlatTables build() {
    return new FlatTables(
        headers.toIntArray(), rows.elements(), pages.elements(), members.elements());
  }

  /** Returns tables that are valid until this builder is next changed. */
  public FlatTables getTables() {
    return new FlatTables(
        headers.elements(), rows.elements(), pages.elements(), members.elements());
  }

  /** Returns the size of the appended data, including what no node refers to any more. */
  public long getSizeBytes() {
    return getTotalSizeBytes() - initialSizeBytes;
  }

  private long getTotalSizeBytes() {
    return Integer.BYTES * ((long) rows.size() + pages.size()) + Long.BYTES * (long) members.size();
  }

  private void setHeader(int node, int memberOffset, int[] runs) {
    // An unresolved entry reads, and ignores, the member at the offset, which must therefore exist.
    headers.set(
        HEADER_LENGTH * node + FlatTables.MEMBER_OFFSET,
        Math.min(memberOffset, members.size() - 1));
    headers.set(
        HEADER_LENGTH * node + FlatTables.ROW_OFFSET,
        rowOffsets.computeIfAbsent(runs, _ -> appendRow(runs)));
  }

  private int appendGroup(int[] group, int memberOffset, boolean isOpaque) {
    int groupOffset = members.size() - memberOffset;
    boolean isResolved = group.length > 0 && groupOffset <= FlatTables.MAX_GROUP_OFFSET;
    for (int link : group) {
      isResolved &= link >= 0;
    }
    if (!isResolved) {
      return FlatTables.UNRESOLVED;
    }
    if (isOpaque && group.length > 1) {
      MemberSet ranked = new MemberSet(topology, group);
      members.add(FlatTables.packOpaqueGroup(ranked));
      IntStream.range(0, ranked.size()).map(ranked::getLink).forEach(this::appendMember);
      return groupOffset << FlatTables.GROUP_SIZE_BITS | 1;
    }
    for (int link : group) {
      appendMember(link);
    }
    return groupOffset << FlatTables.GROUP_SIZE_BITS | group.length;
  }

  private void appendMember(int link) {
    members.add(FlatTables.packMember(link, topology.getTargetDevice(link)));
  }

  private int appendRow(int[] runs) {
    int rowOffset = rows.size();
    int first = 0;
    int uniformEnd = 0;
    for (int pageStart = 0; pageStart < pageCount * PAGE_LENGTH; pageStart += PAGE_LENGTH) {
      if (pageStart + PAGE_LENGTH <= uniformEnd) {
        // One run covers both this page and the one before.
        rows.add(rows.getInt(rows.size() - 1));
        continue;
      }
      while (first + 2 < runs.length && runs[first + 2] <= pageStart) {
        first += 2;
      }
      int end = first + 2;
      while (end < runs.length && runs[end] < pageStart + PAGE_LENGTH) {
        end += 2;
      }
      if (end == first + 2) {
        uniformEnd = end < runs.length ? runs[end] : Integer.MAX_VALUE;
      }
      int[] pageRuns = Arrays.copyOfRange(runs, first, end);
      for (int index = 0; index < pageRuns.length; index += 2) {
        pageRuns[index] = Math.max(0, pageRuns[index] - pageStart);
      }
      rows.add(pageOffsets.computeIfAbsent(pageRuns, _ -> appendPage(pageRuns)));
    }
    return rowOffset;
  }

  private int appendPage(int[] runs) {
    int pageOffset = pages.size();
    for (int index = 0; index < runs.length; index += 2) {
      int end = pageOffset + (index + 2 < runs.length ? runs[index + 2] : PAGE_LENGTH);
      while (pages.size() < end) {
        pages.add(runs[index + 1]);
      }
    }
    return pageOffset;
  }

  @SuppressWarnings("UndefinedEquals") // The strategy compares the arrays by content.
  private static Object2IntMap<int[]> createArrayMap() {
    return new Object2IntOpenCustomHashMap<>(IntArrays.HASH_STRATEGY);
  }
}
