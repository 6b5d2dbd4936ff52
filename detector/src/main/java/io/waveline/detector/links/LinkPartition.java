package io.waveline.detector.links;

import io.waveline.detector.partition.Partition;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;

/** The pods of one link partition. The localizer still holds all of their tables. */
public final class LinkPartition implements Partition {
  private final List<Checkpoint> pods;

  public LinkPartition(
      WindowContext context, PartitionLayout layout, int index, List<Checkpoint> podCheckpoints) {
    pods = podCheckpoints.stream().map(_ -> new Checkpoint(context.getEndMs())).toList();
  }

  @Override
  public void setContext(WindowContext context) {}

  @Override
  public byte[] answerRequest(Stage stage, byte[] request, List<byte[]> summaries) {
    throw new IllegalArgumentException("a link partition has no stage " + stage);
  }

  @Override
  public List<Checkpoint> createCheckpoints() {
    return pods;
  }
}
