package io.waveline.storage.blob;

import io.waveline.common.BinaryWriter;
import io.waveline.consensus.Lease;
import io.waveline.consensus.Member;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessenger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes the pieces of one {@link BlobBundle} on to a node's descendants as they arrive. It splits
 * the descendants into {@link #FAN_OUT} ranges at most and hands each to its first member. If that
 * one misses a receipt, another takes its place and gets all pieces.
 */
final class PieceSender {
  static final int FAN_OUT = 3;
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Keeps a connection's backlog below the channel's limit, whatever the size of the bundle. */
  private static final int MAX_UNCONFIRMED_PIECE_COUNT = 64;

  private static final long RECEIPT_TIMEOUT_MS = 1_000;
  private static final long MIN_BYTES_PER_MS = 5_000;

  /**
   * What every member is told about a bundle.
   *
   * @param isFragment whether it is stored as a {@link Fragment}
   */
  record Description(Lease lease, int pieceCount, boolean isFragment) {}

  private final PeerMessenger messenger;
  private final long key;
  private final Description description;
  private final List<byte[]> pieces = new ArrayList<>();
  private final List<Range> ranges = new ArrayList<>();

  /** {@code key} identifies the transfer to the children, and their reports to this node. */
  PieceSender(
      PeerMessenger messenger,
      Membership membership,
      long key,
      Description description,
      List<Integer> descendantIds,
      int fanOut) {
    this.messenger = messenger;
    this.key = key;
    this.description = description;
    for (List<Integer> memberIds : splitDescendants(descendantIds, membership, fanOut)) {
      memberIds.sort(Comparator.comparing(messenger::isSuspected));
      ranges.add(new Range(memberIds));
    }
  }

  /** Keeps zones whole, so that a bundle enters each once and needs no link between two others. */
  private static List<List<Integer>> splitDescendants(
      List<Integer> ids, Membership membership, int fanOut) {
    Map<String, List<Integer>> idsByZone = new LinkedHashMap<>();
    for (int id : ids) {
      String zone = membership.findMember(id).map(Member::zone).orElse("");
      idsByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(id);
    }
    List<List<Integer>> groups =
        idsByZone.size() > 1
            ? List.copyOf(idsByZone.values())
            : ids.stream().map(List::of).toList();
    int rangeCount = Math.min(fanOut, groups.size());
    List<List<Integer>> idsByRange = new ArrayList<>();
    for (int range = 0; range < rangeCount; range++) {
      idsByRange.add(new ArrayList<>());
      groups
          .subList(range * groups.size() / rangeCount, (range + 1) * groups.size() / rangeCount)
          .forEach(idsByRange.getLast()::addAll);
    }
    return idsByRange;
  }

  /** Returns how long a child may take to receive {@code pieceCount} pieces. */
  static long computeTimeoutMs(PeerMessenger messenger, int pieceCount) {
    return messenger.scaleTimeout(RECEIPT_TIMEOUT_MS)
        + (long) FAN_OUT * pieceCount * BlobBundle.PIECE_BYTES / MIN_BYTES_PER_MS;
  }

  Description getDescription() {
    return description;
  }

  List<byte[]> getPieces() {
    return pieces;
  }

  boolean isComplete() {
    return pieces.size() == description.pieceCount();
  }

  void addPiece(byte[] piece) {
    pieces.add(piece);
    ranges.forEach(Range::sendPieces);
  }

  /** A child, followed by its descendants. */
  private final class Range {
    private final List<Integer> memberIds;
    private int failureCount;
    private int sentCount;
    private int confirmedCount;

    Range(List<Integer> memberIds) {
      this.memberIds = memberIds;
    }

    void sendPieces() {
      while (!memberIds.isEmpty()
          && failureCount < MAX_ATTEMPT_COUNT
          && sentCount < Math.min(pieces.size(), confirmedCount + MAX_UNCONFIRMED_PIECE_COUNT)) {
        sendPiece(sentCount++);
      }
    }

    private void sendPiece(int index) {
      BinaryWriter header =
          new BinaryWriter().writeByte(BlobTree.PUSH).writeLong(key).writeVarLong(index);
      if (index == 0) {
        header
            .writeVarLong(description.lease().expiryLogTimeMs())
            .writeVarLong(description.pieceCount())
            .writeBoolean(description.isFragment())
            .writeList(memberIds.subList(1, memberIds.size()), (id, _) -> header.writeVarLong(id));
      }
      int childId = memberIds.getFirst();
      messenger.sendRequest(
          childId,
          Channel.BLOB,
          computeTimeoutMs(messenger, description.pieceCount()),
          _ -> confirmPiece(childId),
          () -> replaceChild(childId),
          header.writeVarLong(pieces.get(index).length).toByteArray(),
          pieces.get(index));
    }

    private void confirmPiece(int childId) {
      if (!memberIds.isEmpty() && memberIds.getFirst() == childId) {
        confirmedCount++;
        sendPieces();
      }
    }

    private void replaceChild(int childId) {
      if (memberIds.remove(Integer.valueOf(childId))) {
        failureCount++;
        // Failures are correlated by zone, and so often by id: continue from the middle.
        Collections.rotate(memberIds, memberIds.size() / 2);
        sentCount = 0;
        confirmedCount = 0;
        sendPieces();
      }
    }
  }
}
