package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.benchmarks.step.BatchWorkers;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.SummaryParts;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.EncodedPartitions;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.PartitionHost;
import io.waveline.detector.step.PartitionState;
import io.waveline.detector.step.PartitionedCheckpoint;
import io.waveline.detector.step.Summaries;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Analyzes consecutive windows with two owners of two workers, and three partition hosts. */
final class SeparateHosts {
  private static final int HOST_COUNT = 3;

  private final CounterPool pool = new CounterPool();
  private final Map<Integer, byte[]> storedStates = new TreeMap<>();
  private byte[] localizerCheckpoint = {};

  Verdict runStep(WindowContext context, List<BinaryWriter> batches) {
    PartitionLayout layout = PartitionLayout.of(context.topology(), 1);
    PartitionedCheckpoint initial = CheckpointPartitioner.loadCheckpoint(new byte[0], context);
    Map<Integer, List<Checkpoint>> states = initial.selectStates(layout);
    storedStates.forEach(
        (partition, state) ->
            states.put(partition, PartitionState.decode(state).decodeCheckpoints()));
    List<PartitionHost> hosts =
        IntStream.range(0, HOST_COUNT)
            .mapToObj(
                host ->
                    new PartitionHost(
                        context, layout, selectHosted(states, host), Parallelism.NONE))
            .toList();
    Localizer localizer =
        new Localizer(
            context,
            layout,
            storedStates.isEmpty() ? initial.localizer() : Checkpoint.decode(localizerCheckpoint),
            Parallelism.NONE,
            AlarmPolicy.DEFAULT);
    BatchWorkers workers = new BatchWorkers(context, batches, 4, pool, Parallelism.NONE);
    while (!localizer.isDone()) {
      RoundRequest request = localizer.createRequest();
      byte[] query = request.workerQuery();
      List<SummaryParts> summaries =
          query == null
              ? List.of()
              : splitByOwner(workers.listAnswers(query), context.topology(), layout);
      Map<Integer, byte[]> replies = new HashMap<>();
      for (int host = 0; host < HOST_COUNT; host++) {
        replies.putAll(
            hosts
                .get(host)
                .answerRequests(
                    request.stage(),
                    selectHosted(request.partitionRequests().toMap(layout), host),
                    SummaryParts.groupByPartition(summaries, layout)));
      }
      localizer.accept(
          new RoundReply(
              summaries.stream().map(SummaryParts::localizer).toList(),
              PartitionMessages.fromMap(layout, replies)));
    }
    Map<Integer, PartitionState> exported = new HashMap<>();
    hosts.forEach(host -> exported.putAll(host.exportStates()));
    exported.forEach((partition, state) -> storedStates.put(partition, state.encode()));
    Checkpoint next = localizer.createCheckpoint();
    localizerCheckpoint = next.encode();
    return localizer.createVerdict(next, EncodedPartitions.of(layout, exported).listHashes());
  }

  /** Also asserts that the merged parts depend neither on order nor on grouping. */
  private static List<SummaryParts> splitByOwner(
      List<byte[]> answers, Topology topology, PartitionLayout layout) {
    List<SummaryParts> summaries =
        Stream.of(answers.subList(0, 2), answers.subList(2, 4))
            .map(owned -> Summaries.splitAnswers(owned, topology, layout, Parallelism.NONE))
            .toList();
    Map<Integer, byte[]> expected =
        Summaries.splitAnswers(answers.reversed(), topology, layout, Parallelism.NONE)
            .partitions()
            .toMap(layout);
    SummaryParts.groupByPartition(summaries, layout)
        .forEach(
            (partition, parts) ->
                assertThat(Summaries.mergeParts(layout, partition, parts))
                    .isEqualTo(expected.get(partition)));
    return summaries;
  }

  private static <T> Map<Integer, T> selectHosted(Map<Integer, T> values, int host) {
    Map<Integer, T> hosted = new HashMap<>(values);
    hosted.keySet().removeIf(partition -> partition % HOST_COUNT != host);
    return hosted;
  }
}
