package io.waveline.benchmarks.step;

import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.partition.SummaryParts;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.EncodedPartitions;
import io.waveline.detector.step.LocalPartitions;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.PartitionedCheckpoint;
import io.waveline.detector.step.WindowResult;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.Verdict;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Runs steps on the calling thread, and adds up the cost of each role in each phase. The workers
 * are not measured, and no window may be idle.
 */
public final class MeteredStep {
  /** Who does a piece of work. */
  public enum Role {
    LOCALIZER,
    EXPORTER_PARTITIONS,
    LINK_PARTITIONS,
    /** Decoding, encoding and hashing the checkpoints of both kinds of partitions. */
    PARTITION_STORAGE,
    /** Dividing the summaries, and packing all checkpoints into one array. */
    TRANSPORT
  }

  private static final String LOAD = "LOAD";
  private static final String STORE = "STORE";

  private final LongSupplier meter;
  private final Map<String, Map<Role, Long>> costsByPhase = new LinkedHashMap<>();
  private final Map<Stage, Long> messageBytes = new EnumMap<>(Stage.class);

  /** {@code meter} returns what the calling thread has consumed so far. */
  public MeteredStep(LongSupplier meter) {
    this.meter = meter;
  }

  /** {@code workers} returns the merged answers to a query. */
  public WindowResult runStep(
      WindowContext context,
      PartitionLayout layout,
      byte[] checkpoint,
      UnaryOperator<byte[]> workers) {
    PartitionedCheckpoint previous =
        measure(
            LOAD,
            Role.PARTITION_STORAGE,
            () -> CheckpointPartitioner.loadCheckpoint(checkpoint, context));
    LocalPartitions partitions =
        measure(
            LOAD,
            Role.PARTITION_STORAGE,
            () -> new LocalPartitions(context, layout, previous, Parallelism.NONE));
    Localizer localizer =
        measure(
            LOAD,
            Role.LOCALIZER,
            () ->
                new Localizer(
                    context, layout, previous.localizer(), Parallelism.NONE, AlarmPolicy.DEFAULT));
    while (!localizer.isDone()) {
      runRound(localizer, partitions, workers);
    }
    EncodedPartitions encoded =
        measure(STORE, Role.PARTITION_STORAGE, partitions::encodeCheckpoints);
    Checkpoint next = measure(STORE, Role.LOCALIZER, localizer::createCheckpoint);
    Verdict verdict =
        measure(STORE, Role.LOCALIZER, () -> localizer.createVerdict(next, encoded.listHashes()));
    return new WindowResult(
        verdict,
        measure(STORE, Role.TRANSPORT, () -> encoded.encodeWith(next)),
        localizer.getRejectedMessages());
  }

  private void runRound(
      Localizer localizer, LocalPartitions partitions, UnaryOperator<byte[]> workers) {
    long startCost = meter.getAsLong();
    RoundRequest request = localizer.createRequest();
    Stage stage = request.stage();
    String phase = stage.name();
    addCost(phase, Role.LOCALIZER, startCost);
    byte[] query = request.workerQuery();
    List<byte[]> answers = query == null ? List.of() : List.of(workers.apply(query));
    List<SummaryParts> summaries =
        measure(phase, Role.TRANSPORT, () -> partitions.splitSummaries(answers));
    PartitionMessages requests = request.partitionRequests();
    RoundRequest exporterRequest =
        new RoundRequest(stage, null, new PartitionMessages(List.of(), requests.exporters()));
    RoundRequest linkRequest =
        new RoundRequest(stage, null, new PartitionMessages(requests.links(), List.of()));
    RoundReply exporters =
        measure(
            phase, Role.EXPORTER_PARTITIONS, () -> partitions.runRound(exporterRequest, summaries));
    RoundReply links =
        measure(phase, Role.LINK_PARTITIONS, () -> partitions.runRound(linkRequest, summaries));
    PartitionMessages replies =
        new PartitionMessages(
            links.partitionReplies().links(), exporters.partitionReplies().exporters());
    startCost = meter.getAsLong();
    localizer.accept(new RoundReply(links.summaries(), replies));
    addCost(phase, Role.LOCALIZER, startCost);
    List.of(
            requests.links(),
            requests.exporters(),
            replies.links(),
            replies.exporters(),
            links.summaries())
        .forEach(
            messages ->
                messageBytes.merge(
                    stage, messages.stream().mapToLong(bytes -> bytes.length).sum(), Long::sum));
  }

  private <T> T measure(String phase, Role role, Supplier<T> work) {
    long startCost = meter.getAsLong();
    T result = work.get();
    addCost(phase, role, startCost);
    return result;
  }

  private void addCost(String phase, Role role, long startCost) {
    long cost = meter.getAsLong() - startCost;
    costsByPhase
        .computeIfAbsent(phase, _ -> new EnumMap<>(Role.class))
        .merge(role, cost, Long::sum);
  }

  /** A phase is the name of a {@link Stage}, or the loading or storing of checkpoints. */
  public Map<String, Map<Role, Long>> getCostsByPhase() {
    return costsByPhase;
  }

  public long sumCosts(Role role) {
    return costsByPhase.values().stream().mapToLong(costs -> costs.getOrDefault(role, 0L)).sum();
  }

  /** Returns the bytes that the localizer has sent to partitions or received, by stage. */
  public Map<Stage, Long> getMessageBytes() {
    return messageBytes;
  }
}
