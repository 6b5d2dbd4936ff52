package io.waveline.cluster.blob;

import io.waveline.cluster.control.Lease;
import io.waveline.cluster.control.Member;
import io.waveline.cluster.control.Membership;
import io.waveline.cluster.peer.Channel;
import io.waveline.cluster.peer.PeerMessage;
import io.waveline.cluster.peer.PeerMessenger;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends blobs to all members through a tree, and collects who has synced them.
 *
 * <p>A node that receives blobs with a list of descendants splits the list into {@link #FAN_OUT}
 * ranges and hands each to its first member. If that one sends no receipt, the next takes its
 * place. Reports flow back as sets of member ids, so a slow node delays nobody and a repeated
 * report does no harm. The root sends again to whoever is missing until a majority has reported.
 */
final class BlobTree {
  static final int PUSH = 0;
  static final int REPORT = 1;

  private static final int FAN_OUT = 4;
  private static final long RECEIPT_TIMEOUT_MS = 1_000;
  private static final long MIN_BYTES_PER_MS = 5_000;
  private static final long REPORT_DELAY_MS = 10;
  private static final int MAX_ROUNDS = 4;

  /** The blobs of one push, and how long a child may take to receive them. */
  private record Payload(Lease lease, Map<ContentHash, byte[]> blobs, long timeoutMs) {
    static Payload create(Lease lease, List<byte[]> contents, PeerMessenger messenger) {
      Map<ContentHash, byte[]> blobs = new LinkedHashMap<>();
      contents.forEach(content -> blobs.put(ContentHash.of(content), content));
      long size = contents.stream().mapToLong(content -> content.length).sum();
      return new Payload(
          lease,
          blobs,
          messenger.scaleTimeout(RECEIPT_TIMEOUT_MS) + FAN_OUT * size / MIN_BYTES_PER_MS);
    }
  }

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Membership membership;
  private final LocalBlobs localBlobs;
  private final Map<Long, Consumer<BitSet>> reportHandlers = new HashMap<>();

  BlobTree(EventLoop loop, PeerMessenger messenger, Membership membership, LocalBlobs localBlobs) {
    this.loop = loop;
    this.messenger = messenger;
    this.membership = membership;
    this.localBlobs = localBlobs;
  }

  void replicate(List<byte[]> blobs, Lease lease, Runnable onSuccess, Consumer<String> onFailure) {
    new Root(Payload.create(lease, blobs, messenger), onSuccess, onFailure).startRound();
  }

  void handlePush(PeerMessage message, BinaryReader reader) {
    long parentKey = reader.readLong();
    Lease lease = new Lease(reader.readVarLong());
    List<Integer> descendantIds = reader.readList(BinaryReader::readVarInt);
    List<byte[]> contents = new ArrayList<>();
    List<Long> checksums = new ArrayList<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      checksums.add(reader.readLong());
      contents.add(reader.readBytes());
    }
    Payload payload = Payload.create(lease, contents, messenger);
    if (!checksums.equals(payload.blobs().keySet().stream().map(ContentHash::low).toList())) {
      throw new InvalidInputException("a pushed blob does not match its hash");
    }
    message.respond();
    Relay relay = new Relay(message.senderId(), parentKey, descendantIds.size() + 1);
    if (!descendantIds.isEmpty()) {
      long key = registerReportHandler(relay::addSyncedIds);
      loop.schedule(2 * MAX_ROUNDS * payload.timeoutMs(), () -> reportHandlers.remove(key));
      pushToRanges(key, payload, descendantIds);
    }
    writeLocally(payload, relay::addSyncedIds);
  }

  void handleReport(BinaryReader reader) {
    reportHandlers
        .getOrDefault(reader.readLong(), _ -> {})
        .accept(BitSet.valueOf(reader.readBytes()));
  }

  private long registerReportHandler(Consumer<BitSet> handler) {
    long key = loop.getRandom().nextLong();
    reportHandlers.put(key, handler);
    return key;
  }

  private void writeLocally(Payload payload, Consumer<BitSet> onSynced) {
    localBlobs.write(
        payload.blobs(),
        payload.lease(),
        synced -> {
          if (synced) {
            BitSet localId = new BitSet();
            localId.set(messenger.getLocalId());
            onSynced.accept(localId);
          }
        });
  }

  private void pushToRanges(long key, Payload payload, List<Integer> memberIds) {
    int rangeCount = Math.min(FAN_OUT, memberIds.size());
    for (int range = 0; range < rangeCount; range++) {
      List<Integer> rangeIds =
          new ArrayList<>(
              memberIds.subList(
                  range * memberIds.size() / rangeCount,
                  (range + 1) * memberIds.size() / rangeCount));
      rangeIds.sort(Comparator.comparing(messenger::isSuspected));
      pushToRange(key, payload, rangeIds, FAN_OUT);
    }
  }

  private void pushToRange(long key, Payload payload, List<Integer> memberIds, int attemptCount) {
    if (memberIds.isEmpty() || attemptCount == 0) {
      return;
    }
    List<Integer> descendantIds = memberIds.subList(1, memberIds.size());
    List<byte[]> parts = new ArrayList<>();
    parts.add(
        new BinaryWriter()
            .writeByte(PUSH)
            .writeLong(key)
            .writeVarLong(payload.lease().expiryLogTimeMs())
            .writeList(descendantIds, (id, writer) -> writer.writeVarLong(id))
            .writeVarLong(payload.blobs().size())
            .toByteArray());
    payload
        .blobs()
        .forEach(
            (hash, content) -> {
              parts.add(
                  new BinaryWriter()
                      .writeLong(hash.low())
                      .writeVarLong(content.length)
                      .toByteArray());
              parts.add(content);
            });
    messenger.sendRequest(
        memberIds.getFirst(),
        Channel.BLOB,
        payload.timeoutMs(),
        _ -> {},
        () -> {
          // Failures are correlated by zone, and so often by id: continue from the middle.
          List<Integer> remainingIds = new ArrayList<>(descendantIds);
          Collections.rotate(remainingIds, remainingIds.size() / 2);
          pushToRange(key, payload, remainingIds, attemptCount - 1);
        },
        parts.toArray(byte[][]::new));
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
        messenger.send(
            parentId, Channel.BLOB, writer.writeBytes(syncedIds.toByteArray()).toByteArray());
      }
    }
  }

  /** The node that waits for a majority. */
  private final class Root {
    private final Payload payload;
    private final Runnable onSuccess;
    private final Consumer<String> onFailure;
    private final long key;
    private final BitSet syncedIds = new BitSet();
    private EventLoop.Timer roundTimer = () -> {};
    private int roundCount;

    Root(Payload payload, Runnable onSuccess, Consumer<String> onFailure) {
      this.payload = payload;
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
      roundTimer = loop.schedule(2 * payload.timeoutMs(), this::startRound);
      pushToRanges(key, payload, missingIds);
      if (!syncedIds.get(localId)) {
        writeLocally(payload, this::addSyncedIds);
      }
    }

    /** The hint dates from the last log entry, which may be long ago, so later rounds ignore it. */
    private boolean isWorthTrying(int memberId) {
      return membership.isProbablyAlive(memberId)
          || roundCount > 2
          || membership.getMembers().size() <= FAN_OUT + 1;
    }

    private void addSyncedIds(BitSet memberIds) {
      syncedIds.or(memberIds);
      int majoritySize = membership.getMajoritySize();
      if (syncedIds.cardinality() >= majoritySize
          && syncedIds.stream().filter(membership::isVoter).count() >= majoritySize
          && reportHandlers.remove(key) != null) {
        roundTimer.cancel();
        onSuccess.run();
      }
    }
  }
}
