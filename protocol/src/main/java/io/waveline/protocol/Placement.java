package io.waveline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.runtime.Endpoint;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which node receives each exporter's messages, and which the heartbeats, in one attempt. */
public final class Placement {
  /**
   * A set of exporters and the index of its owner in {@link #getNodes}.
   *
   * @param sinceAttempt the shard has had the same index, exporters and owner process since this
   *     attempt. Batches of earlier attempts are dropped by the owner and sent again by senders.
   */
  public record Shard(int ownerIndex, long sinceAttempt, List<IpAddress> exporters) {}

  private final long attempt;
  private final int localizerIndex;
  private final List<Endpoint> nodes;
  private final List<Shard> shards;
  private final Long2IntMap shardIndexByIpv4Exporter = new Long2IntOpenHashMap();
  private final Map<IpAddress, Integer> shardIndexByIpv6Exporter = new HashMap<>();
  private byte @Nullable [] encoded;

  /** Attempts count from 1. {@code nodes} are ingest endpoints, also of members without a shard. */
  public Placement(long attempt, int localizerIndex, List<Endpoint> nodes, List<Shard> shards) {
    this.attempt = attempt;
    this.localizerIndex = localizerIndex;
    this.nodes = List.copyOf(nodes);
    this.shards = List.copyOf(shards);
    if (shards.isEmpty()) {
      throw new InvalidInputException("placement of attempt " + attempt + " has no shard");
    }
    requireNodeIndex(localizerIndex);
    for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
      requireNodeIndex(shards.get(shardIndex).ownerIndex());

      for (IpAddress exporter : shards.get(shardIndex).exporters()) {
        if (exporter.isIpv4()) {
          shardIndexByIpv4Exporter.put(exporter.low(), shardIndex);
        } else {
          shardIndexByIpv6Exporter.put(exporter, shardIndex);
        }
      }
    }
  }

  public long getAttempt() {
    return attempt;
  }

  public int getLocalizerIndex() {
    return localizerIndex;
  }

  public List<Endpoint> getNodes() {
    return nodes;
  }

  public List<Shard> getShards() {
    return shards;
  }

  /** An exporter that no shard lists is placed by the last four bytes of its address. */
  public int getShardIndex(long exporterHigh, long exporterLow) {
    int shardIndex = findListedShard(exporterHigh, exporterLow);
    return shardIndex >= 0
        ? shardIndex
        : Integer.remainderUnsigned((int) exporterLow, shards.size());
  }

  /** Returns whether a shard lists the address, as it does for every switch of the inventory. */
  public boolean isListed(long exporterHigh, long exporterLow) {
    return findListedShard(exporterHigh, exporterLow) >= 0;
  }

  private int findListedShard(long exporterHigh, long exporterLow) {
    return IpAddress.isIpv4(exporterHigh, exporterLow)
        ? shardIndexByIpv4Exporter.getOrDefault(exporterLow, -1)
        : shardIndexByIpv6Exporter.getOrDefault(new IpAddress(exporterHigh, exporterLow), -1);
  }

  byte[] getEncoded() {
    if (encoded == null) {
      BinaryWriter writer = new BinaryWriter().writeLong(attempt).writeInt(localizerIndex);
      writer.writeInt(nodes.size());
      for (Endpoint node : nodes) {
        writer.writeString(node.toString());
      }
      writer.writeInt(shards.size());
      for (Shard shard : shards) {
        writer
            .writeInt(shard.ownerIndex())
            .writeLong(shard.sinceAttempt())
            .writeInt(shard.exporters().size());
        for (IpAddress exporter : shard.exporters()) {
          writeAddress(exporter, writer);
        }
      }
      encoded = writer.toByteArray();
    }
    return encoded;
  }

  static Placement readFrom(BinaryReader reader) {
    long attempt = reader.readLong();
    int localizerIndex = reader.readInt();
    List<Endpoint> nodes = new ArrayList<>();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      try {
        nodes.add(Endpoint.parse(reader.readString()));
      } catch (IllegalArgumentException failure) {
        throw new InvalidInputException("invalid placement: " + failure.getMessage());
      }
    }
    List<Shard> shards = new ArrayList<>();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      shards.add(new Shard(reader.readInt(), reader.readLong(), readExporters(reader)));
    }
    return new Placement(attempt, localizerIndex, nodes, shards);
  }

  private static List<IpAddress> readExporters(BinaryReader reader) {
    List<IpAddress> exporters = new ArrayList<>();
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      exporters.add(readAddress(reader));
    }
    return exporters;
  }

  static BinaryWriter writeAddress(IpAddress address, BinaryWriter writer) {
    return writer
        .writeLong(Long.reverseBytes(address.high()))
        .writeLong(Long.reverseBytes(address.low()));
  }

  static IpAddress readAddress(BinaryReader reader) {
    return new IpAddress(
        Long.reverseBytes(reader.readLong()), Long.reverseBytes(reader.readLong()));
  }

  private void requireNodeIndex(int nodeIndex) {
    if (nodeIndex < 0 || nodeIndex >= nodes.size()) {
      throw new InvalidInputException(
          "placement has node index " + nodeIndex + " but " + nodes.size() + " nodes");
    }
  }
}
