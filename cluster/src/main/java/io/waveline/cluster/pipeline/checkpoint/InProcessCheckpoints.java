package io.waveline.cluster.pipeline.checkpoint;

import io.waveline.cluster.checkpoint.CheckpointMessages;
import io.waveline.cluster.checkpoint.Checkpoints.CheckpointSource;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.common.ContentHash;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.step.CheckpointPartitioner;
import io.waveline.detector.step.EncodedPartitions;
import io.waveline.detector.step.IdleWindows;
import io.waveline.detector.step.PartitionState;
import io.waveline.detector.step.PartitionedCheckpoint;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The checkpoints of a step that runs the localizer and all partitions on this node. */
public final class InProcessCheckpoints {
  private final LocalizerCheckpoints localizer;
  private final ReducerCheckpoints reducer;
  private final CheckpointLoader loader;
  private byte[] previousOutput = {};
  private @Nullable Topology topology;

  public InProcessCheckpoints(NodeServices services, long attempt, StepFailures failures) {
    localizer = new LocalizerCheckpoints(services, attempt, failures);
    reducer = new ReducerCheckpoints(services, attempt);
    loader = new CheckpointLoader(services, attempt);
  }

  /** Passes the whole, unconverted input of the window to {@code onLoaded}. */
  public void loadInput(WindowContext context, Consumer<byte[]> onLoaded) {
    topology = context.topology();
    PartitionLayout layout = PartitionLayout.of(topology);
    localizer.selectSource(
        context,
        source ->
            localizer.loadInput(
                context,
                source,
                _ ->
                    reducer.loadInput(
                        context,
                        layout,
                        source,
                        IntStream.range(0, layout.getPartitionCount())
                            .boxed()
                            .collect(Collectors.toSet()),
                        _ -> loadWhole(context.startMs(), source, onLoaded))));
  }

  public WindowCheckpoint startWindow(long startMs) {
    WindowCheckpoint window = localizer.getWindow(startMs);
    window.setReceiptSource(
        onReceipts ->
            reducer.awaitReceipt(startMs, receipt -> onReceipts.accept(List.of(receipt))));
    return window;
  }

  public void storeOutput(WindowResult result, Runnable onAccepted) {
    long startMs = result.verdict().window().startMs();
    Topology current = Objects.requireNonNull(topology);
    previousOutput = result.checkpoint();
    loader.offload(
        startMs,
        () -> splitOutput(result.checkpoint(), current),
        output -> {
          reducer.storeOutput(startMs, output.getValue());
          if (IdleWindows.isIdle(result.verdict().window())) {
            localizer.getWindow(startMs).keepInput();
          } else {
            localizer
                .getWindow(startMs)
                .setOutput(
                    output.getKey(),
                    output.getValue().values().stream()
                        .flatMap(state -> state.listHashes().stream())
                        .toList());
          }
          onAccepted.run();
        });
  }

  public boolean isAwaitingStorage() {
    return reducer.isAwaitingStorage();
  }

  public void close() {
    localizer.close();
    reducer.close();
    loader.close();
  }

  private void loadWhole(long startMs, byte[] encodedSource, Consumer<byte[]> onLoaded) {
    CheckpointSource source =
        CheckpointMessages.parseMessage(CheckpointSource.parser(), encodedSource);
    if (source.hasCommitted()) {
      loader.loadWhole(source.getCommitted(), startMs, onLoaded);
    } else {
      onLoaded.accept(previousOutput);
    }
  }

  private static Map.Entry<Checkpoint, SortedMap<Integer, PartitionState>> splitOutput(
      byte[] encoded, Topology topology) {
    PartitionedCheckpoint split =
        CheckpointPartitioner.splitCheckpoint(Checkpoint.decode(encoded), topology);
    SortedMap<Integer, PartitionState> states = new TreeMap<>();
    split
        .selectStates(PartitionLayout.of(topology))
        .forEach(
            (index, parts) ->
                states.put(
                    index,
                    new PartitionState(
                        parts.stream()
                            .map(Checkpoint::encode)
                            .map(bytes -> new EncodedPartitions.Part(bytes, ContentHash.of(bytes)))
                            .toList())));
    return Map.entry(split.localizer(), states);
  }
}
