package io.waveline.detector.inference;

import io.waveline.detector.lifecycle.Conclusion;
import java.util.function.IntFunction;
import io.waveline.detector.ports.LinkPorts;
import java.util.List;
import io.waveline.detector.localization.Location;
import java.util.Map;
import io.waveline.detector.lifecycle.Measurement;
import java.util.Optional;
import io.waveline.detector.ports.PortTraffic;
import io.waveline.detector.sampling.SampledLoss;
import java.util.stream.Stream;
import io.waveline.window.verdict.Symptom;
import io.waveline.fabric.Topology;
import java.util.TreeMap;

import io.waveline.detector.lifecycle.Conclusion.Kind;
import io.waveline.detector.policy.FaultEvidence.Source;

/** Tells the faults among the losses that sampled headers show from the full queues. */
final class SampledLossAttribution {
  /** A fault marks no packets, whereas a queue with ECN marks most before it drops any. */
  private static final double MAX_ECN_SHARE = 0.25;

  /** A port's interval only overlaps a loss, so this share of its least rate counts as all of it. */
  private static final double MIN_DISCARDED_SHARE = 0.1;

  /** Two losses are alike if their SACK shares differ by at most this factor. */
  private static final double MAX_SHARE_RATIO = 4;

  private SampledLossAttribution() {}

  /** Returns the conclusions by link. {@code losses} are in descending order of evidence. */
  static Map<Integer, Conclusion> concludeFaults(List<SampledLoss> losses, IntFunction<LinkPorts> ports, Topology topology) {
    Map<Integer, Conclusion> conclusions = new TreeMap<>();
    for (SampledLoss loss : losses) {
      int link = loss.directedLink() >> 1;
      if (isFault(loss, ports.apply(link), topology)) {
        conclusions.putIfAbsent(link, createConclusion(loss, findLocation(loss, losses, topology), topology));
      }
    }
    return conclusions;
  }

  /** The sending port's discards show or refute a full queue. Without them, the sampled load decides. */
  private static boolean isFault(SampledLoss loss, LinkPorts ports, Topology topology) {
    Optional<PortTraffic> output = ports.traffic().get(loss.directedLink() & 1).stream().findFirst().filter(traffic -> traffic.toMs() > loss.onsetMs());
    if (loss.ecnShare() > MAX_ECN_SHARE || output.filter(traffic -> traffic.computeDiscardRate() >= MIN_DISCARDED_SHARE * Math.min(loss.computeMinLossRate(), PortTraffic.MIN_LOSS_RATE / MIN_DISCARDED_SHARE)).isPresent()) {
      return false;
    }
    return loss.lowLoadEvidence() >= Hypotheses.computeThreshold(topology);
  }

  private static Location findLocation(SampledLoss loss, List<SampledLoss> losses, Topology topology) {
    List<Integer> links = Stream.concat(Stream.of(loss.directedLink()), loss.rivalLinks().stream()).map(link -> link >> 1).distinct().toList();
    return new Location(links, loss.margin(), "the flows that lose packets cross all of these links alike");
  }

  private static Conclusion createConclusion(SampledLoss loss, Location location, Topology topology) {
    return new Conclusion(Kind.LINK_FAULT, Symptom.LOSS, loss.onsetMs(), Topology.NONE,
        "the sampled ACKs of %d of about %d flows from %s to %s report missing data".formatted(loss.counts().outlierFlows(), loss.counts().flows(),
            topology.getDeviceName(topology.getSourceDevice(loss.directedLink())), topology.getDeviceName(topology.getTargetDevice(loss.directedLink()))),
        Optional.of(new Measurement(Source.SAMPLED_HEADERS, location, true, loss.directedLink() & 1, loss.counts(), loss.computeMinLossRate())));
  }
}
