package io.waveline.storage.segment;

import io.waveline.common.ContentHash;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.erasure.ErasureCode;
import io.waveline.storage.erasure.FragmentSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the fragments of one segment from all members that may hold one, and decodes it. */
final class FragmentReader {
  /** Skips the indexes of neighbouring ids, and is coprime to the number of spare indexes. */
  private static final int INDEX_STRIDE = 39;

  private final EventLoop loop;
  private final SegmentId id;
  private @Nullable FragmentSet fragments;
  private FetchResult failure = new FetchResult.Expired();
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
   * Returns an index that no source had. Others of {@code holderIds} may repair at the same time or
   * be down, so each id has its own index, and of two with the same one the lower id keeps it.
   */
  int selectUnusedIndex(int memberId, List<Integer> holderIds) {
    Set<Integer> usedIndexes = new HashSet<>();
    holderIds.stream()
        .filter(holderId -> holderId < memberId)
        .sorted()
        .forEachOrdered(holderId -> usedIndexes.add(findIndex(holderId, usedIndexes)));
    usedIndexes.addAll(fragments == null ? Set.of() : fragments.getIndexes());
    return findIndex(memberId, usedIndexes);
  }

  private static int findIndex(int memberId, Set<Integer> usedIndexes) {
    int spareCount = ErasureCode.MAX_FRAGMENT_COUNT - SegmentFragment.HOLDER_COUNT;
    int firstStep = memberId / spareCount;
    return IntStream.range(firstStep, firstStep + spareCount)
        .map(step -> SegmentFragment.HOLDER_COUNT + (memberId + step * INDEX_STRIDE) % spareCount)
        .filter(index -> !usedIndexes.contains(index))
        .findFirst()
        .orElseThrow();
  }

  private void addResult(FetchResult result, Consumer<FetchResult> onResult) {
    if (result instanceof FetchResult.Found(byte[] stored)) {
      SegmentFragment fragment = SegmentFragment.decode(stored);
      if (fragments == null) {
        fragments =
            new FragmentSet(new ErasureCode(SegmentFragment.DATA_COUNT, fragment.segmentLength()));
      }
      fragments.addFragment(fragment.index(), fragment.content());
    } else if (result instanceof FetchResult.Unavailable) {
      failure = result;
    }
    if (--openRequestCount == 0) {
      loop.offload(this::decodeSegment, onResult);
    }
  }

  private FetchResult decodeSegment() {
    if (fragments == null || fragments.getMissingCount() > 0) {
      return failure;
    }
    byte[] segment = fragments.decodeContent();
    return ContentHash.of(segment).equals(id.hash())
        ? new FetchResult.Found(segment)
        : new FetchResult.Unavailable();
  }
}
