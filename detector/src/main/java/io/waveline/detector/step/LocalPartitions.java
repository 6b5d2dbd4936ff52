package io.waveline.detector.step;

import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.SummaryParts;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.List;

/** All partitions of one window in one {@link PartitionHost}. One caller at a time. */
public final class LocalPartitions {
  private final Topology topology;
  private final PartitionLayout layout;
  private final Parallelism parallelism;
  private final PartitionHost host;

  public LocalPartitions(
      WindowContext context,
      PartitionLayout layout,
      PartitionedCheckpoint previous,
      Parallelism parallelism) {
    topology = context.topology();
    this.layout = layout;
    this.parallelism = parallelism;
    host = new PartitionHost(context, layout, previous.selectStates(layout), parallelism);
  }

  public void setContext(WindowContext newContext) {
    host.setContext(newContext);
  }

  /** Divides the workers' answers to the query of a round by destination. */
  public List<SummaryParts> splitSummaries(List<byte[]> summaries) {
    return parallelism.mapElements(
        summaries, summary -> Summaries.split(summary, topology, layout));
  }

  /** Delivers {@code request} and {@code summaries}, and returns what the localizer receives. */
  public RoundReply runRound(RoundRequest request, List<SummaryParts> summaries) {
    return new RoundReply(
        summaries.stream().map(SummaryParts::localizer).toList(),
        PartitionMessages.fromMap(
            layout,
            host.answerRequests(
                request.stage(),
                request.partitionRequests().toMap(layout),
                SummaryParts.groupByPartition(summaries, layout))));
  }

  /** Follows the last round that changes a partition's state. */
  public EncodedPartitions encodeCheckpoints() {
    return EncodedPartitions.of(layout, host.exportStates());
  }
}
