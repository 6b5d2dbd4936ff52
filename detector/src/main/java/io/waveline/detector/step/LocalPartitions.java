package io.waveline.detector.step;

import io.waveline.detector.links.LinkPartition;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.Partition;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.SummaryParts;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** All partitions of one window, run on the threads of this process. One caller at a time. */
public final class LocalPartitions {
  private final PartitionLayout layout;
  private final Parallelism parallelism;

  /** The exporter partitions, which take longest, and then the link partitions. */
  private final List<Partition> partitions;

  private final int exporterCount;
  private WindowContext context;

  public LocalPartitions(
      WindowContext context,
      PartitionLayout layout,
      PartitionedCheckpoint previous,
      Parallelism parallelism) {
    this.context = context;
    this.layout = layout;
    this.parallelism = parallelism;
    exporterCount = layout.getExporterPartitionCount();
    partitions =
        mapIndexes(
            0,
            exporterCount + layout.getLinkPartitionCount(),
            index ->
                index < exporterCount
                    ? new ExporterPartition(context, layout, index, previous.exporters().get(index))
                    : createLinkPartition(index - exporterCount, previous));
  }

  private Partition createLinkPartition(int index, PartitionedCheckpoint previous) {
    IndexRange pods = layout.getPodIndexes(index);
    return new LinkPartition(
        context, layout, index, previous.pods().subList(pods.start(), pods.end()));
  }

  public void setContext(WindowContext newContext) {
    context = newContext;
    partitions.forEach(partition -> partition.setContext(newContext));
  }

  /** Divides the workers' answers to the query of a round by destination. */
  public List<SummaryParts> splitSummaries(List<byte[]> summaries) {
    return parallelism.mapElements(
        summaries, summary -> Summaries.split(summary, context.topology(), layout));
  }

  /** Delivers {@code request} and {@code summaries}, and returns what the localizer receives. */
  public RoundReply runRound(RoundRequest request, List<SummaryParts> summaries) {
    PartitionMessages requests = request.partitionRequests();
    int exporterRequestCount = requests.exporters().size();
    List<byte[]> replies =
        mapIndexes(
            exporterCount - exporterRequestCount,
            exporterCount + requests.links().size(),
            index ->
                partitions
                    .get(index)
                    .answerRequest(
                        request.stage(),
                        selectMessage(requests, index).getFirst(),
                        summaries.stream()
                            .flatMap(parts -> selectMessage(parts.partitions(), index).stream())
                            .toList()));
    return new RoundReply(
        summaries.stream().map(SummaryParts::localizer).toList(),
        new PartitionMessages(
            replies.subList(exporterRequestCount, replies.size()),
            replies.subList(0, exporterRequestCount)));
  }

  /** Returns the message for {@code partitions.get(index)}, or none. */
  private List<byte[]> selectMessage(PartitionMessages messages, int index) {
    List<byte[]> candidates = index < exporterCount ? messages.exporters() : messages.links();
    return candidates.isEmpty()
        ? List.of()
        : List.of(candidates.get(index < exporterCount ? index : index - exporterCount));
  }

  /** Follows the last round that changes a partition's state. */
  public EncodedPartitions encodeCheckpoints() {
    List<EncodedPartitions.Part> parts =
        parallelism
            .mapElements(
                partitions,
                partition ->
                    partition.createCheckpoints().stream()
                        .map(EncodedPartitions.Part::encode)
                        .toList())
            .stream()
            .flatMap(List::stream)
            .toList();
    return new EncodedPartitions(
        parts.subList(0, exporterCount), parts.subList(exporterCount, parts.size()));
  }

  private <T> List<T> mapIndexes(int start, int end, IntFunction<T> function) {
    return parallelism.mapElements(IntStream.range(start, end).boxed().toList(), function::apply);
  }
}
