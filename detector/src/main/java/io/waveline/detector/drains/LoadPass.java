package io.waveline.detector.drains;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.observation.LinkPass;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Adds a window to the load history of a partition's pods, and replies with a {@link PodLoads} for
 * each. An empty request stands for a window that is not learned.
 */
public final class LoadPass implements LinkPass {
  /** Its position among the passes of a partition. */
  public static final int INDEX = 1;

  private final Map<LinkRange, RecentLoads> historyByPod = new LinkedHashMap<>();

  public LoadPass(List<LinkRange> pods, List<Checkpoint> podCheckpoints) {
    for (int index = 0; index < pods.size(); index++) {
      historyByPod.put(
          pods.get(index), RecentLoads.readPod(podCheckpoints.get(index), pods.get(index)));
    }
  }

  /** Returns the request to each partition in a window that is not learned. */
  public static List<byte[]> createEmptyRequests(PartitionLayout layout) {
    return Collections.nCopies(layout.getLinkPartitionCount(), new byte[0]);
  }

  @Override
  public byte[] runPass(byte[] encodedRequest, LinkView view, LinkRange links) {
    BinaryWriter writer = new BinaryWriter();
    if (encodedRequest.length > 0) {
      LoadRequest request = LoadRequest.decode(encodedRequest);
      historyByPod.forEach(
          (pod, history) -> new PodScan(request, view, pod, history).scanPod().writeTo(writer));
    }
    return writer.toByteArray();
  }

  @Override
  public void writeTo(Checkpoint podCheckpoint, LinkRange pod) {
    Objects.requireNonNull(historyByPod.get(pod)).writeTo(podCheckpoint);
  }
}
