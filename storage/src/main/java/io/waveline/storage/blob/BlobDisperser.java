package io.waveline.storage.blob;

import io.waveline.common.ContentHash;
import io.waveline.consensus.Lease;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.erasure.ErasureCode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Gives each voter one fragment of a blob. That is as safe as copies on a majority once every
 * majority has enough different fragments, which needs about four fifths of the voters.
 */
final class BlobDisperser {
  /** With fewer voters, copies take hardly more bytes. */
  private static final int MIN_VOTER_COUNT = 9;

  /** Bounds the sender's connections. Beyond it, several voters hold each fragment. */
  private static final int MAX_FRAGMENT_COUNT = 32;

  /** The size of all different fragments over the blob's: what a tree's root would send too. */
  private static final int EXPANSION_FACTOR = 3;

  /** How long the slower voters are waited for after a majority has synced. */
  private static final long STRAGGLER_TIMEOUT_MS = 1_000;

  private static final long PAUSE_AFTER_FAILURE_MS = 20_000;

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Membership membership;
  private final BlobTree tree;
  private final RecentBlobs recentBlobs;
  private long pausedUntilMs = Long.MIN_VALUE;

  BlobDisperser(
      EventLoop loop,
      PeerMessenger messenger,
      Membership membership,
      BlobTree tree,
      RecentBlobs recentBlobs) {
    this.recentBlobs = recentBlobs;
    this.loop = loop;
    this.messenger = messenger;
    this.membership = membership;
    this.tree = tree;
  }

  boolean isLikelyToSucceed() {
    List<Integer> voterIds = Fragment.listVoterIds(membership);
    return voterIds.size() >= MIN_VOTER_COUNT
        && loop.getMonotonicMs() >= pausedUntilMs
        && isRecoverable(voterIds, membership::isProbablyAlive);
  }

  void disperseBlob(byte[] blob, Lease lease, Consumer<Boolean> onFinished) {
    List<Integer> voterIds = Fragment.listVoterIds(membership);
    ContentHash hash = ContentHash.of(blob);
    recentBlobs.putBlob(hash, blob);
    loop.offload(
        () -> encodeFragments(blob, hash, voterIds),
        fragments -> new Dispersal(voterIds, onFinished).sendFragments(fragments, lease));
  }

  /** Returns whether the holders in any majority of the voters can decode the blob. */
  static boolean isRecoverable(List<Integer> voterIds, IntPredicate isHolder) {
    int[] holderCounts = new int[countFragments(voterIds)];
    for (int position = 0; position < voterIds.size(); position++) {
      holderCounts[position % holderCounts.length] += isHolder.test(voterIds.get(position)) ? 1 : 0;
    }
    // The rarest fragments are lost first.
    int fatalFragmentCount = holderCounts.length - holderCounts.length / EXPANSION_FACTOR + 1;
    return Arrays.stream(holderCounts).sorted().limit(fatalFragmentCount).sum()
        > (voterIds.size() - 1) / 2;
  }

  private static int countFragments(List<Integer> voterIds) {
    return Math.min(MAX_FRAGMENT_COUNT, voterIds.size());
  }

  private static List<BlobBundle> encodeFragments(
      byte[] blob, ContentHash hash, List<Integer> voterIds) {
    long votersHash = Fragment.hashVoters(voterIds);
    ErasureCode code = new ErasureCode(countFragments(voterIds) / EXPANSION_FACTOR, blob.length);
    List<byte[]> contents =
        code.encodeFragments(blob, IntStream.range(0, countFragments(voterIds)).toArray());
    return IntStream.range(0, contents.size())
        .mapToObj(
            index -> new Fragment(hash, votersHash, code, index, contents.get(index)).encode())
        .map(encoded -> BlobBundle.of(List.of(encoded)))
        .toList();
  }

  private final class Dispersal {
    private final List<Integer> voterIds;
    private final Consumer<Boolean> onFinished;
    private final BitSet syncedIds = new BitSet();
    private boolean hasMajority;
    private boolean finished;

    Dispersal(List<Integer> voterIds, Consumer<Boolean> onFinished) {
      this.voterIds = voterIds;
      this.onFinished = onFinished;
    }

    void sendFragments(List<BlobBundle> fragments, Lease lease) {
      for (int index = 0; index < fragments.size(); index++) {
        List<Integer> holderIds =
            IntStream.iterate(
                    index,
                    position -> position < voterIds.size(),
                    position -> position + fragments.size())
                .mapToObj(voterIds::get)
                .filter(membership::isProbablyAlive)
                .toList();
        tree.sendFragment(fragments.get(index), lease, holderIds, this::addSyncedIds);
      }
      int pieceCount = fragments.getFirst().pieces().size() * fragments.size() / EXPANSION_FACTOR;
      loop.schedule(PieceSender.computeTimeoutMs(messenger, pieceCount), () -> finish(false));
    }

    private void addSyncedIds(BitSet memberIds) {
      syncedIds.or(memberIds);
      if (finished || syncedIds.cardinality() <= voterIds.size() / 2) {
        return;
      }
      if (isRecoverable(voterIds, syncedIds::get)) {
        finish(voterIds.equals(Fragment.listVoterIds(membership)));
      } else if (!hasMajority) {
        hasMajority = true;
        loop.schedule(messenger.scaleTimeout(STRAGGLER_TIMEOUT_MS), () -> finish(false));
      }
    }

    private void finish(boolean succeeded) {
      if (!finished) {
        finished = true;
        if (!succeeded) {
          pausedUntilMs = loop.getMonotonicMs() + PAUSE_AFTER_FAILURE_MS;
        }
        onFinished.accept(succeeded);
      }
    }
  }
}
