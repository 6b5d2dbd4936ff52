package io.waveline.storage.blob;

import io.waveline.common.ContentHash;
import io.waveline.consensus.Membership;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One pass over the blobs that a node lacks. It succeeds if each is then synced, or is on no peer.
 * A node on a new or lost disk concludes the latter only if all peers answer, and others if a
 * majority does.
 */
final class BlobCatchUp {
  private static final int MAX_CONCURRENT_FETCHES = 8;

  private final Membership membership;
  private final BlobFetcher fetcher;
  private final LocalBlobs localBlobs;
  private final Iterator<ContentHash> remainingHashes;
  private final Set<ContentHash> requiredHashes;
  private final Consumer<Boolean> onFinished;
  private int activeCount;

  BlobCatchUp(
      Membership membership,
      BlobFetcher fetcher,
      LocalBlobs localBlobs,
      List<ContentHash> hashes,
      Consumer<Boolean> onFinished) {
    this.membership = membership;
    this.fetcher = fetcher;
    this.localBlobs = localBlobs;
    this.remainingHashes = hashes.iterator();
    this.requiredHashes = new HashSet<>(hashes);
    this.onFinished = onFinished;
  }

  void startFetches() {
    while (activeCount < MAX_CONCURRENT_FETCHES && remainingHashes.hasNext()) {
      ContentHash hash = remainingHashes.next();
      activeCount++;
      fetcher.fetch(
          hash,
          result -> {
            if (result.content().isEmpty() && isConclusive(result.unansweredCount())) {
              requiredHashes.remove(hash);
            }
            activeCount--;
            startFetches();
          });
    }
    if (activeCount == 0) {
      localBlobs.runAfterWrites(
          () -> onFinished.accept(requiredHashes.stream().allMatch(localBlobs::isValid)));
    }
  }

  private boolean isConclusive(int unansweredCount) {
    return unansweredCount == 0
        || (!membership.areCopiesMissing()
            && membership.getMembers().size() - unansweredCount >= membership.getMajoritySize());
  }
}
