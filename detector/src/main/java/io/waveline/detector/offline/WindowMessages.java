package io.waveline.detector.offline;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.shard.SampleJoiner;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;

/** One window's messages, in shards of neighboring exporters. */
final class WindowMessages {
  private static final int MAX_SHARD_COUNT = 256;
  private static final int BATCH_BYTES = 64 << 10;

  /**
   * A worker's fixed cost is that of about 20,000 records, plus one for each link. These keep it
   * near a tenth of its work.
   */
  private static final int MIN_WORKER_RECORDS = 200_000;

  private static final int MIN_WORKER_RECORDS_PER_LINK = 8;

  /** A packet sample costs a worker about as much as this many flow records. */
  private static final int PACKET_SAMPLE_WEIGHT = 8;

  private static final class Shard {
    final List<BinaryWriter> batches = new ArrayList<>();
    long weight;
  }

  private final Queue<BinaryWriter> freeBatches;
  private final Topology topology;
  private final Shard[] shards;

  /** In flow records. */
  private long totalWeight;

  /** {@code freeBatches} are the buffers of analyzed windows, which are reused. */
  WindowMessages(Topology topology, Queue<BinaryWriter> freeBatches) {
    this.freeBatches = freeBatches;
    this.topology = topology;
    shards = new Shard[Math.min(MAX_SHARD_COUNT, topology.getSwitchCount() + 1)];
    for (int index = 0; index < shards.length; index++) {
      shards[index] = new Shard();
    }
  }

  void add(FlowMessage message) {
    // Exporters outside the inventory have the index -1 and go to the first shard.
    long position = topology.findSwitch(message.getExporterHigh(), message.getExporterLow()) + 1L;
    Shard shard = shards[(int) (position * shards.length / (topology.getSwitchCount() + 1))];
    if (shard.batches.isEmpty()
        || shard.batches.getLast().size() + message.getLength() > BATCH_BYTES) {
      BinaryWriter batch =
          Objects.requireNonNullElseGet(freeBatches.poll(), () -> new BinaryWriter(BATCH_BYTES));
      batch.clear();
      shard.batches.add(batch);
    }
    message.writeTo(shard.batches.getLast());
    long weight =
        (long) message.getRecordCount()
            * (SampleJoiner.hasPacketSamples(message) ? PACKET_SAMPLE_WEIGHT : 1);
    shard.weight += weight;
    totalWeight += weight;
  }

  /** Divides the shards into at most {@code maxWorkerCount} ranges with similar weights. */
  List<List<BinaryWriter>> divideAmongWorkers(int maxWorkerCount) {
    long workerCount =
        Math.clamp(
            totalWeight
                / (MIN_WORKER_RECORDS
                    + (long) MIN_WORKER_RECORDS_PER_LINK * topology.getLinkCount()),
            1,
            maxWorkerCount);
    List<List<BinaryWriter>> batchesByWorker = new ArrayList<>();
    long assignedWeight = 0;
    for (Shard shard : shards) {

      if (batchesByWorker.isEmpty()
          || (shard.weight > 0
              && assignedWeight * workerCount >= batchesByWorker.size() * totalWeight)) {
        batchesByWorker.add(new ArrayList<>());
      }
      batchesByWorker.getLast().addAll(shard.batches);
      assignedWeight += shard.weight;
    }
    return batchesByWorker;
  }
}
