package io.waveline.storage.blob;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.consensus.Lease;
import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.erasure.ErasureCode;
import io.waveline.storage.erasure.FragmentSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads a blob locally, or else asks one peer after another and stores what it gets. A majority has
 * each committed blob, so a few peers usually suffice. A peer with only a fragment sends that, and
 * then as many peers are asked at once as fragments are missing. They send only fragments, so those
 * that also have the whole blob are asked again if the fragments do not suffice.
 */
final class BlobFetcher {
  static final int FETCH = 2;

  private static final int NEIGHBOR_COUNT = 3;
  private static final int MAX_PEER_COUNT = 12;

  /** Requests beyond the missing fragments, so that one silent peer delays nothing. */
  private static final int SPARE_REQUEST_COUNT = 2;

  private static final byte[] WHOLE_BLOB = {1};
  private static final long NEXT_PEER_DELAY_MS = 1_000;
  private static final long RESPONSE_TIMEOUT_MS = 20_000;

  /**
   * The outcome of a fetch.
   *
   * @param unansweredCount the number of peers that were asked and failed to answer
   * @param isLost whether neither this node nor a majority, or as many peers as are asked, has the
   *     blob
   */
  record Result(Optional<byte[]> content, int unansweredCount, boolean isLost) {}

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Membership membership;
  private final LocalBlobs localBlobs;
  private final LocalFragments localFragments;
  private final RecentBlobs recentBlobs;

  /** Whether this node has its fragment of a blob, and so need not store the whole. */
  private final Predicate<ContentHash> isDispersed;

  private final Map<ContentHash, Fetch> fetches = new HashMap<>();

  BlobFetcher(
      EventLoop loop,
      PeerMessenger messenger,
      Membership membership,
      LocalBlobs localBlobs,
      LocalFragments localFragments,
      RecentBlobs recentBlobs,
      Predicate<ContentHash> isDispersed) {
    this.loop = loop;
    this.messenger = messenger;
    this.membership = membership;
    this.localBlobs = localBlobs;
    this.localFragments = localFragments;
    this.recentBlobs = recentBlobs;
    this.isDispersed = isDispersed;
  }

  void fetch(ContentHash hash, Consumer<Result> onFinished) {
    Fetch running = fetches.get(hash);
    if (running != null) {
      running.callbacks.add(onFinished);
      return;
    }
    Fetch fetch = new Fetch(hash);
    fetch.callbacks.add(onFinished);
    fetches.put(hash, fetch);
    localBlobs.read(
        hash,
        content -> {
          if (content.isPresent()) {
            fetch.finish(content);
          } else {
            fetch.remainingPeerIds = selectPeers();
            recentBlobs
                .findBlob(hash)
                .ifPresentOrElse(
                    fetch::acceptContent, () -> localFragments.read(hash, fetch::addFragments));
          }
        });
  }

  void handleRequest(PeerMessage request, BinaryReader reader) {
    ContentHash hash = ContentHash.readFrom(reader);
    // A node that collects fragments asks several peers at once.
    boolean prefersFragment = reader.getRemaining() > 0 && reader.readBoolean();
    boolean sendsFragment = prefersFragment && isDispersed.test(hash);
    boolean omitsWholeBlob = sendsFragment && localBlobs.hasFile(hash);
    Consumer<List<byte[]>> sendFragments =
        fragments ->
            request.respond(
                new BinaryWriter()
                    .writeBoolean(false)
                    .writeList(fragments, (fragment, writer) -> writer.writeBytes(fragment))
                    .writeBoolean(omitsWholeBlob)
                    .toByteArray());
    if (sendsFragment) {
      localFragments.read(hash, sendFragments);
      return;
    }
    localBlobs.read(
        hash,
        content ->
            content.ifPresentOrElse(
                whole -> request.respond(WHOLE_BLOB, whole),
                () -> localFragments.read(hash, sendFragments)));
  }

  /** Returns fixed neighbors, which reuses connections, and then random members. */
  private List<Integer> selectPeers() {
    int localId = messenger.getLocalId();
    List<Integer> peerIds = new ArrayList<>();
    membership.getMembers().stream()
        .map(Member::id)
        .filter(id -> id != localId)
        .forEach(peerIds::add);
    Collections.rotate(peerIds, (int) peerIds.stream().filter(id -> id > localId).count());
    peerIds.sort(Comparator.comparing(this::isProbablyDown));
    if (peerIds.size() > MAX_PEER_COUNT) {
      Collections.shuffle(peerIds.subList(NEIGHBOR_COUNT, peerIds.size()), loop.getRandom());
    }
    return peerIds;
  }

  private boolean isProbablyDown(int peerId) {
    return messenger.isSuspected(peerId) || !membership.isProbablyAlive(peerId);
  }

  private boolean isInOtherZone(int peerId) {
    return !membership
        .findMember(peerId)
        .map(Member::zone)
        .equals(membership.findMember(messenger.getLocalId()).map(Member::zone));
  }

  private final class Fetch {
    private final ContentHash hash;
    private final List<Consumer<Result>> callbacks = new ArrayList<>();
    private final Map<ErasureCode, FragmentSet> fragmentsByCode = new HashMap<>();
    private List<Integer> remainingPeerIds = List.of();

    /** The peers that sent a fragment instead of their copy of the whole blob. */
    private final Set<Integer> wholeBlobHolderIds = new HashSet<>();

    private EventLoop.Timer nextPeerTimer = () -> {};
    private int openRequestCount;
    private int requestCount;
    private int unansweredCount;
    private int answeredCount;
    private boolean decoding;
    private boolean finished;

    Fetch(ContentHash hash) {
      this.hash = hash;
    }

    void askNextPeer() {
      nextPeerTimer.cancel();
      if (decoding) {
        return;
      }
      if (!remainingPeerIds.isEmpty()
          && (requestCount++ < MAX_PEER_COUNT || !fragmentsByCode.isEmpty())) {
        int peerId = remainingPeerIds.removeFirst();
        BinaryWriter request = new BinaryWriter().writeByte(FETCH);
        hash.writeTo(request);
        request.writeBoolean(!fragmentsByCode.isEmpty() && !wholeBlobHolderIds.contains(peerId));
        openRequestCount++;
        nextPeerTimer =
            loop.schedule(
                (fragmentsByCode.isEmpty() ? openRequestCount : 1) * NEXT_PEER_DELAY_MS,
                this::askNextPeer);
        messenger.sendRequest(
            peerId,
            Channel.BLOB,
            RESPONSE_TIMEOUT_MS,
            this::handleResponse,
            this::handleMiss,
            request.toByteArray());
      } else if (openRequestCount == 0) {
        finish(Optional.empty());
      }
    }

    private void handleResponse(PeerMessage response) {
      openRequestCount--;
      BinaryReader reader = response.createReader();
      if (reader.readBoolean()) {
        answeredCount++;
        acceptContent(
            Arrays.copyOfRange(response.frame(), reader.getPosition(), response.frame().length));
        return;
      }

      List<byte[]> fragments = reader.readList(BinaryReader::readBytes);
      if (reader.getRemaining() > 0 && reader.readBoolean()) {
        wholeBlobHolderIds.add(response.senderId());
        remainingPeerIds.add(response.senderId());
      } else {
        answeredCount++;
      }
      addFragments(fragments);
    }

    private void handleMiss() {
      unansweredCount++;
      openRequestCount--;
      addFragments(List.of());
    }

    private void addFragments(List<byte[]> encodedFragments) {
      if (finished || decoding) {
        return;
      }
      if (fragmentsByCode.isEmpty() && !encodedFragments.isEmpty()) {
        // Nearly every node has a fragment, whereas a whole zone can lack a replicated blob.
        remainingPeerIds.sort(
            Comparator.comparing(BlobFetcher.this::isProbablyDown)
                .thenComparing(BlobFetcher.this::isInOtherZone));
      }
      int targetRequestCount = 0;
      for (byte[] encoded : encodedFragments) {
        Fragment fragment = Fragment.decode(encoded);
        FragmentSet fragments = fragmentsByCode.computeIfAbsent(fragment.code(), FragmentSet::new);
        fragments.addFragment(fragment.index(), fragment.content());
        if (fragments.getMissingCount() == 0) {
          decoding = true;
          fragmentsByCode.remove(fragment.code());
          loop.offload(fragments::decodeContent, this::acceptContent);
          return;
        }
        targetRequestCount = fragments.getMissingCount() + SPARE_REQUEST_COUNT;
      }
      do {
        askNextPeer();
      } while (openRequestCount < targetRequestCount && !remainingPeerIds.isEmpty());
    }

    private void acceptContent(byte[] content) {
      decoding = false;
      if (!finished && ContentHash.of(content).equals(hash)) {
        if (!isDispersed.test(hash)) {
          localBlobs.write(Map.of(hash, content), new Lease(membership.getLogTimeMs()), _ -> {});
        }
        finish(Optional.of(content));
      } else {
        addFragments(List.of());
      }
    }

    private void finish(Optional<byte[]> content) {
      finished = true;
      nextPeerTimer.cancel();
      fetches.remove(hash);
      boolean isLost =
          content.isEmpty()
              && answeredCount >= Math.min(MAX_PEER_COUNT, membership.getMembers().size() / 2);
      callbacks.forEach(callback -> callback.accept(new Result(content, unansweredCount, isLost)));
    }
  }
}
