package io.waveline.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One attempt's assignment of IPv4 exporters to shards, and of shards to nodes. */
record Placement(
    long attempt,
    String localizer,
    List<String> nodes,
    List<Shard> shards,
    Map<Integer, Integer> shardByExporter) {
  record Shard(int ownerIndex, long sinceAttempt) {}

  static Placement decode(ByteBuffer in) {
    long attempt = in.getLong();
    int localizerIndex = in.getInt();
    List<String> nodes = new ArrayList<>();
    for (int count = in.getInt(); count > 0; count--) {
      int length = in.get();
      byte[] address = new byte[length < 0 ? (length & 0x7f) | in.get() << 7 : length];
      in.get(address);
      nodes.add(new String(address, UTF_8));
    }
    List<Shard> shards = new ArrayList<>();
    Map<Integer, Integer> shardByExporter = new HashMap<>();
    for (int count = in.getInt(); count > 0; count--) {
      shards.add(new Shard(in.getInt(), in.getLong()));
      for (int exporterCount = in.getInt(); exporterCount > 0; exporterCount--) {
        in.position(in.position() + 12);
        shardByExporter.put(Integer.reverseBytes(in.getInt()), shards.size() - 1);
      }
    }
    return new Placement(attempt, nodes.get(localizerIndex), nodes, shards, shardByExporter);
  }

  int getShardIndex(int exporter) {
    return shardByExporter.getOrDefault(
        exporter, Integer.remainderUnsigned(exporter, shards.size()));
  }

  String getOwner(int shardIndex) {
    return nodes.get(shards.get(shardIndex).ownerIndex());
  }

  boolean isShardUnchanged(int shardIndex, long sinceAttempt) {
    return shardIndex < shards.size() && shards.get(shardIndex).sinceAttempt() <= sinceAttempt;
  }
}
