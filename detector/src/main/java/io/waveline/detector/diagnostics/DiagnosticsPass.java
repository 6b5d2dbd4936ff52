package io.waveline.detector.diagnostics;

import io.waveline.detector.observation.LinkPass;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/** The diagnostics of one link partition. No result of a pod depends on another pod. */
public final class DiagnosticsPass implements LinkPass {
  /** Its position among the passes of a link partition. */
  public static final int INDEX = 0;

  private final Map<LinkRange, PodDiagnostics> statesByPod = new LinkedHashMap<>();

  public DiagnosticsPass(List<LinkRange> pods, List<Checkpoint> podCheckpoints) {
    for (int index = 0; index < pods.size(); index++) {
      LinkRange pod = pods.get(index);
      statesByPod.put(pod, PodDiagnostics.readFrom(podCheckpoints.get(index), RangeIndex.of(pod)));
    }
  }

  @Override
  public byte[] runPass(byte[] encodedRequest, LinkView view, LinkRange range) {
    DiagnosticsRequest request = DiagnosticsRequest.decode(encodedRequest);
    RangeIndex links = RangeIndex.of(range);
    DiagnosticsReply reply = new DiagnosticsReply(view.context(), links);
    for (PodDiagnostics pod : statesByPod.values()) {
      pod.idleCables().resetStandbys(pod.links(), request.standbyLinks());
      request.losses().ifPresent(losses -> findSteps(pod, losses, view, links, reply));
      if (!request.isWarmingUp()) {
        findUncoveredLinks(pod, request.losses().isPresent(), view, reply);
      }
    }
    request
        .window()
        .ifPresent(
            window -> {
              for (PodDiagnostics pod : statesByPod.values()) {
                pod.idleCables()
                    .addWindow(view.getTopology(), pod.links(), window.statistics(), reply);
                new LinkClassifier(view, pod, request.isWarmingUp(), window, window.fabric())
                    .classifyLinks(reply);
              }
            });
    return reply.encode();
  }

  private static void findSteps(
      PodDiagnostics pod,
      DiagnosticsRequest.Losses losses,
      LinkView view,
      RangeIndex partitionLinks,
      DiagnosticsReply reply) {
    LinkSensitivity sensitivity = new LinkSensitivity(view, losses.response(), losses.acks());
    RangeIndex links = pod.links();
    IntUnaryOperator findStep = slot -> sensitivity.findStep(links.getLink(slot));
    if (losses.hasMeasuredAcks()) {
      pod.rotation().advanceRange(view.getTopology().getLinkCount(), findStep);
    } else {
      pod.rotation().deriveDueSteps(findStep);
    }
    int stride = DiagnosticsReply.getSampleStride(view.context());
    for (int slot = 0; slot < links.getLinkCount(); slot++) {
      int link = links.getLink(slot);
      if (link % stride == 0) {
        reply.sampledStepCounts[pod.rotation().getStep(slot)]++;
      }
      if (reply.steps.length > 0) {
        reply.steps[partitionLinks.getSlot(link)] = (byte) pod.rotation().getStep(slot);
      }
    }
  }

  private static void findUncoveredLinks(
      PodDiagnostics pod, boolean hasSteps, LinkView view, DiagnosticsReply reply) {
    for (int slot = 0; slot < pod.links().getLinkCount(); slot++) {
      if (hasSteps && pod.rotation().isMonitored(slot)) {
        continue;
      }
      int link = pod.links().getLink(slot);
      double rate = LinkClassifier.getRecordsPerMinute(view.baselines(), link);
      if (rate < LinkClassifier.MIN_RECORDS_PER_MINUTE
          && view.context().routing().isRouted(2 * link)) {
        reply.addUncoveredLink(link, rate);
      }
    }
  }

  @Override
  public void writeTo(Checkpoint podCheckpoint, LinkRange pod) {
    Objects.requireNonNull(statesByPod.get(pod)).writeTo(podCheckpoint);
  }
}
