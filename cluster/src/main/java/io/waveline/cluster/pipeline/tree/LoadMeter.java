package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.ingest.HeldBatch;
import io.waveline.cluster.pipeline.protocol.OwnerLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts the bytes of one window by shard and sender. */
final class LoadMeter {
  /** Redundant senders send about as much, and must not take turns as a shard's main one. */
  private static final double MAIN_SENDER_SHARE = 0.8;

  private final Map<Integer, SortedMap<Long, Long>> senderBytesByShard = new TreeMap<>();

  void addBatch(HeldBatch batch) {
    senderBytesByShard
        .computeIfAbsent(batch.shardIndex, _ -> new TreeMap<>())
        .merge(batch.getSenderId(), (long) batch.messages.length, Long::sum);
  }

  long countBytes() {
    return senderBytesByShard.values().stream()
        .flatMap(bytesBySender -> bytesBySender.values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  OwnerLoad computeLoad(int memberId, long workMs) {
    List<OwnerLoad.Shard> shards = new ArrayList<>();
    senderBytesByShard.forEach(
        (index, bytesBySender) -> {
          double minBytes =
              MAIN_SENDER_SHARE * Collections.max(bytesBySender.values()).doubleValue();
          long mainSenderId =
              bytesBySender.entrySet().stream()
                  .filter(entry -> entry.getValue().doubleValue() >= minBytes)
                  .findFirst()
                  .orElseThrow()
                  .getKey();
          shards.add(
              new OwnerLoad.Shard(
                  index,
                  bytesBySender.values().stream().mapToLong(Long::longValue).sum(),
                  mainSenderId));
        });
    return new OwnerLoad(memberId, workMs, shards);
  }
}
