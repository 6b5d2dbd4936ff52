package io.waveline.cluster.segment;

import io.waveline.cluster.blob.ErasureCode;
import io.waveline.common.ContentHash;
import io.waveline.runtime.EventLoop;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads the fragments of one segment from all members that may hold one, and decodes it. */
final class FragmentReader {
  /** Exceeds the rank of a holder, and is coprime to the number of spare indexes. */
  private static final int INDEX_STRIDE = 31;

  private final EventLoop loop;
  private final SegmentId id;
  private final NavigableMap<Integer, byte[]> contentByIndex = new TreeMap<>();
  private FetchResult failure = new FetchResult.Expired();
  private int segmentLength;
  private int openRequestCount;

  FragmentReader(EventLoop loop, SegmentId id) {
    this.loop = loop;
    this.id = id;
  }

  /** {@code sourceIds} must not be empty. */
  void readSegment(
      SegmentTransport transport, Collection<Integer> sourceIds, Consumer<FetchResult> onResult) {
    openRequestCount = sourceIds.size();
    sourceIds.forEach(
        sourceId -> transport.readCopy(sourceId, id, result -> addResult(result, onResult)));
  }

  /**
   * Returns an index that no source had. Each {@code holderRank} has its own sequence of
   * candidates, since others may repair at the same time.
   */
  int selectUnusedIndex(int holderRank) {
    int spareCount = ErasureCode.MAX_FRAGMENT_COUNT - SegmentFragment.HOLDER_COUNT;
    return IntStream.range(0, spareCount)
        .map(step -> SegmentFragment.HOLDER_COUNT + (holderRank + step * INDEX_STRIDE) % spareCount)
        .filter(index -> !contentByIndex.containsKey(index))
        .findFirst()
        .orElseThrow();
  }

  private void addResult(FetchResult result, Consumer<FetchResult> onResult) {
    if (result instanceof FetchResult.Found(byte[] stored)) {
      SegmentFragment fragment = SegmentFragment.decode(stored);
      contentByIndex.put(fragment.index(), fragment.content());
      segmentLength = fragment.segmentLength();
    } else if (result instanceof FetchResult.Unavailable) {
      failure = result;
    }
    if (--openRequestCount == 0) {
      loop.offload(this::decodeSegment, onResult);
    }
  }

  private FetchResult decodeSegment() {
    if (contentByIndex.size() < SegmentFragment.DATA_COUNT) {
      return failure;
    }
    NavigableMap<Integer, byte[]> selected = new TreeMap<>(contentByIndex);
    while (selected.size() > SegmentFragment.DATA_COUNT) {
      selected.pollLastEntry();
    }
    byte[] segment =
        new ErasureCode(SegmentFragment.DATA_COUNT, segmentLength).decodeFragments(selected);
    return ContentHash.of(segment).equals(id.hash())
        ? new FetchResult.Found(segment)
        : new FetchResult.Unavailable();
  }
}
