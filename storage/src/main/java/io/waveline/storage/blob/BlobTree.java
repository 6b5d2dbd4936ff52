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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Sends blobs to all members through a tree, and collects who has synced them.
 *
 * <p>The blobs travel in pieces, which a {@link PieceSender} forwards as they arrive, so all levels
 * of the tree work at the same time. Reports flow back as sets of member ids, so a slow node delays
 * nobody and a repeated report does no harm. The root sends again to whoever is missing until a
 * majority has reported.
 */
final class BlobTree {
  static final int PUSH = 0;
  static final int REPORT = 1;

  private static final long REPORT_DELAY_MS = 10;
  private static final int MAX_ROUNDS = 4;

  /** Up to this size, members that seem to be down are tried from the first round on. */
  private static final int MAX_SMALL_CLUSTER_SIZE = PieceSender.FAN_OUT + 1;

  /** Beyond this, the oldest incomplete transfer is dropped. All reducers send at the same time. */
  private static final int MAX_TRANSFER_COUNT = 256;

  private record TransferId(int parentId, long parentKey) {}

  /** A bundle of which some pieces have arrived. */
  private record Transfer(PieceSender sender, Relay relay) {}

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Membership membership;
  private final LocalBlobs localBlobs;
  private final LocalFragments localFragments;
  private final Map<Long, Consumer<BitSet>> reportHandlers = new HashMap<>();
  private final SequencedMap<TransferId, Transfer> transfers = new LinkedHashMap<>();

  BlobTree(
      EventLoop loop,
      PeerMessenger messenger,
      Membership membership,
      LocalBlobs localBlobs,
      LocalFragments localFragments) {
    this.localFragments = localFragments;
    this.loop = loop;
    this.messenger = messenger;
    this.membership = membership;
    this.localBlobs = localBlobs;
  }

  void replicate(BlobBundle bundle, Lease lease, Runnable onSuccess, Consumer<String> onFailure) {
    new Root(bundle, lease, onSuccess, onFailure).startRound();
  }

  /** Sends a fragment once, to one of its holders, which passes it on to the others. */
  void sendFragment(
      BlobBundle bundle, Lease lease, List<Integer> holderIds, Consumer<BitSet> onSynced) {
    List<byte[]> pieces = bundle.pieces();
    PieceSender.Description description = new PieceSender.Description(lease, pieces.size(), true);
    List<Integer> peerIds = new ArrayList<>(holderIds);
    if (peerIds.remove(Integer.valueOf(messenger.getLocalId()))) {
      writeLocally(bundle.blobs(), description, onSynced);
    }
    long key = registerReportHandler(onSynced);
    loop.schedule(computeLifetimeMs(description), () -> reportHandlers.remove(key));
    pieces.forEach(new PieceSender(messenger, membership, key, description, peerIds, 1)::addPiece);
  }

  void handlePush(PeerMessage message, BinaryReader reader) {
    TransferId id = new TransferId(message.senderId(), reader.readLong());
    int index = reader.readVarInt();
    if (index == 0) {
      startTransfer(id, reader);
    }
    Transfer transfer = transfers.get(id);
    // After a lost piece there is no receipt, so that the parent replaces this node.
    if (transfer == null || transfer.sender.getPieces().size() != index) {
      return;
    }
    PieceSender sender = transfer.sender;
    sender.addPiece(reader.readBytes());
    if (sender.isComplete()) {
      transfers.remove(id);
      writeLocally(
          BlobBundle.decodePieces(sender.getPieces()),
          sender.getDescription(),
          transfer.relay::addSyncedIds);
    }
    message.respond();
  }

  private void startTransfer(TransferId id, BinaryReader reader) {
    PieceSender.Description description =
        new PieceSender.Description(
            new Lease(reader.readVarLong()), reader.readVarInt(), reader.readBoolean());
    List<Integer> descendantIds = reader.readList(BinaryReader::readVarInt);
    Relay relay = new Relay(id.parentId, id.parentKey, descendantIds.size() + 1);
    long key = registerReportHandler(relay::addSyncedIds);
    transfers.put(
        id,
        new Transfer(
            new PieceSender(
                messenger, membership, key, description, descendantIds, PieceSender.FAN_OUT),
            relay));
    if (transfers.size() > MAX_TRANSFER_COUNT) {
      transfers.pollFirstEntry();
    }
    loop.schedule(
        computeLifetimeMs(description),
        () -> {
          reportHandlers.remove(key);
          transfers.remove(id);
        });
  }

  void handleReport(BinaryReader reader) {
    reportHandlers
        .getOrDefault(reader.readLong(), _ -> {})
        .accept(BitSet.valueOf(reader.readBytes()));
  }

  private long computeLifetimeMs(PieceSender.Description description) {
    return 2 * MAX_ROUNDS * PieceSender.computeTimeoutMs(messenger, description.pieceCount());
  }

  private long registerReportHandler(Consumer<BitSet> handler) {
    long key = loop.getRandom().nextLong();
    reportHandlers.put(key, handler);
    return key;
  }

  private void writeLocally(
      Map<ContentHash, byte[]> blobs,
      PieceSender.Description description,
      Consumer<BitSet> onSynced) {
    Consumer<Boolean> onFinished =
        synced -> {
          if (synced) {
            BitSet localId = new BitSet();
            localId.set(messenger.getLocalId());
            onSynced.accept(localId);
          }
        };
    if (description.isFragment()) {
      localFragments.write(blobs, description.lease(), onFinished);
    } else {
      localBlobs.write(blobs, description.lease(), onFinished);
    }
  }

  /** An inner node or leaf, which reports to its parent. */
  private final class Relay {
    private final int parentId;
    private final long parentKey;
    private final int subtreeSize;
    private final BitSet syncedIds = new BitSet();
    private int reportedCount;
    private boolean reportScheduled;

    Relay(int parentId, long parentKey, int subtreeSize) {
      this.parentId = parentId;
      this.parentKey = parentKey;
      this.subtreeSize = subtreeSize;
    }

    void addSyncedIds(BitSet memberIds) {
      syncedIds.or(memberIds);
      if (syncedIds.cardinality() == subtreeSize) {
        sendReport();
      } else if (!reportScheduled) {
        reportScheduled = true;
        loop.schedule(REPORT_DELAY_MS, this::sendReport);
      }
    }

    private void sendReport() {
      reportScheduled = false;
      if (syncedIds.cardinality() > reportedCount) {
        reportedCount = syncedIds.cardinality();
        BinaryWriter writer = new BinaryWriter().writeByte(REPORT).writeLong(parentKey);
        messenger.sendReply(
            parentId, Channel.BLOB, writer.writeBytes(syncedIds.toByteArray()).toByteArray());
      }
    }
  }

  /** The node that waits for a majority. */
  private final class Root {
    private final BlobBundle bundle;
    private final Lease lease;
    private final Runnable onSuccess;
    private final Consumer<String> onFailure;
    private final long key;
    private final BitSet syncedIds = new BitSet();
    private EventLoop.Timer roundTimer = () -> {};
    private long roundTimeoutMs;
    private int roundCount;

    Root(BlobBundle bundle, Lease lease, Runnable onSuccess, Consumer<String> onFailure) {
      this.bundle = bundle;
      this.lease = lease;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
      this.key = registerReportHandler(this::addSyncedIds);
    }

    void startRound() {
      if (roundCount++ == MAX_ROUNDS) {
        reportHandlers.remove(key);
        onFailure.accept(
            "only %d nodes synced the blobs, and a majority is %d"
                .formatted(syncedIds.cardinality(), membership.getMajoritySize()));
        return;
      }
      int localId = messenger.getLocalId();
      List<Integer> missingIds = new ArrayList<>();
      for (Member member : membership.getMembers()) {
        int id = member.id();
        if (id != localId && !syncedIds.get(id) && isWorthTrying(id)) {
          missingIds.add(id);
        }
      }
      if (roundCount > 1) {
        Collections.shuffle(missingIds, loop.getRandom());
      }
      // The last member is a leaf, which spares the leader's thread the forwarding.
      int leaderId = membership.getLeaderId().orElse(localId);
      if (missingIds.remove(Integer.valueOf(leaderId))) {
        missingIds.add(leaderId);
      }
      List<byte[]> pieces = bundle.pieces();
      PieceSender.Description description =
          new PieceSender.Description(lease, pieces.size(), false);
      roundTimeoutMs = 2 * PieceSender.computeTimeoutMs(messenger, pieces.size());
      roundTimer = loop.schedule(roundTimeoutMs, this::startRound);
      if (!syncedIds.get(localId)) {
        writeLocally(bundle.blobs(), description, this::addSyncedIds);
      }
      pieces.forEach(
          new PieceSender(messenger, membership, key, description, missingIds, PieceSender.FAN_OUT)
              ::addPiece);
    }

    /** The hint dates from the last log entry, which may be long ago, so later rounds ignore it. */
    private boolean isWorthTrying(int memberId) {
      return membership.isProbablyAlive(memberId)
          || roundCount > 2
          || membership.getMembers().size() <= MAX_SMALL_CLUSTER_SIZE;
    }

    private void addSyncedIds(BitSet memberIds) {
      int previousCount = syncedIds.cardinality();
      syncedIds.or(memberIds);
      int majoritySize = membership.getMajoritySize();
      if (syncedIds.cardinality() >= majoritySize
          && syncedIds.stream().filter(membership::isVoter).count() >= majoritySize
          && reportHandlers.remove(key) != null) {
        roundTimer.cancel();
        onSuccess.run();
      } else if (syncedIds.cardinality() > previousCount && reportHandlers.containsKey(key)) {
        // Another round takes other connections, so it does not help a tree that is still opening
        // its own.
        roundTimer.cancel();
        roundTimer = loop.schedule(roundTimeoutMs, this::startRound);
      }
    }
  }
}
