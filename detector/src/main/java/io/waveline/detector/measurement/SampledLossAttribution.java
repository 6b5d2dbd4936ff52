package io.waveline.detector.measurement;

import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.Conclusion.Kind;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.Location;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.ports.PortTraffic;
import io.waveline.detector.sampling.SampledLoss;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Symptom;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells the faults among the losses that sampled headers show from the full queues. */
final class SampledLossAttribution {
  /** A fault marks no packets, whereas a queue with ECN marks most before it drops any. */
  private static final double MAX_ECN_SHARE = 0.25;

  /**
   * A port's interval only overlaps a loss, so this share of its least rate counts as all of it.
   */
  private static final double MIN_DISCARDED_SHARE = 0.1;

  /** Sampling shows only a small part of the lost packets, so fewer discards explain none. */
  private static final int MIN_DISCARD_COUNT = 20;

  /** Two losses are alike if their SACK shares differ by at most this factor. */
  private static final double MAX_SHARE_RATIO = 4;

  private static final int MAX_INDEPENDENT_LOSS_COUNT = 2;

  /** One of a port's four or more receive queues gives at most half of its ACKs a SACK block. */
  private static final double MAX_RECEIVE_QUEUE_SHARE = 0.125;

  private SampledLossAttribution() {}

  /**
   * Returns the conclusions about {@code faults} by link. They are the {@code losses} that pass
   * {@link #isFault}, from the strongest.
   */
  static Map<Integer, Conclusion> concludeFaults(
      List<SampledLoss> faults,
      List<SampledLoss> losses,
      Predicate<SampledLoss> sparesOtherCables,
      IntPredicate hasLowReceivePower,
      Topology topology) {
    Map<Integer, Conclusion> conclusions = new TreeMap<>();
    for (SampledLoss loss :
        faults.stream()
            .sorted(Comparator.comparing(fault -> fitsReceiveQueue(fault, topology)))
            .toList()) {
      conclusions.putIfAbsent(
          loss.directedLink() >> 1,
          createConclusion(
              loss,
              findLocation(loss, losses, topology),
              hasLowReceivePower.test(loss.directedLink() ^ 1)
                  ? Source.PORT_COUNTERS
                  : (!fitsReceiveQueue(loss, topology) && sparesOtherCables.test(loss))
                      ? Source.SAMPLED_CABLES
                      : Source.SAMPLED_HEADERS,
              topology));
    }
    return conclusions;
  }

  /**
   * A full queue shows as congestion marks, as discards of the sending port, or as sampled load.
   */
  static boolean isFault(SampledLoss loss, LinkPorts ports, Topology topology) {
    Optional<PortTraffic> output =
        ports.traffic().get(loss.directedLink() & 1).stream()
            .findFirst()
            .filter(
                traffic ->
                    traffic.toMs() > loss.onsetMs()
                        && traffic.discardCount().orElse(0) >= MIN_DISCARD_COUNT);
    if (loss.ecnShare() > MAX_ECN_SHARE
        || output
            .filter(
                traffic ->
                    traffic.hasDiscardRate(
                        MIN_DISCARDED_SHARE
                            * Math.min(
                                loss.computeMinLossRate(),
                                PortTraffic.MIN_LOSS_RATE / MIN_DISCARDED_SHARE)))
            .isPresent()) {
      return false;
    }
    return loss.lowLoadEvidence() >= Hypotheses.computeThreshold(topology);
  }

  /**
   * Loss on most of a switch's links to one tier is that of the switch, or of bursts to all of
   * them.
   */
  private static Location findLocation(
      SampledLoss loss, List<SampledLoss> losses, Topology topology) {
    Set<Integer> alikeLinks =
        losses.stream()
            .filter(other -> MAX_SHARE_RATIO * other.sackShare() >= loss.sackShare())
            .map(SampledLoss::directedLink)
            .collect(Collectors.toSet());
    for (int reversal = 0; reversal < 2; reversal++) {
      List<Integer> siblings = listSiblings(loss.directedLink(), reversal, topology);
      long lossyCount = siblings.stream().filter(alikeLinks::contains).count();
      if (lossyCount > 1
          && (2 * lossyCount > siblings.size() || lossyCount > MAX_INDEPENDENT_LOSS_COUNT)) {
        return createLocation(loss, siblings, "several links of one switch lose packets alike");
      }
    }
    return createLocation(
        loss,
        loss.alternativeLinks(),
        "the flows that lose packets cross all of these links alike");
  }

  /**
   * Returns the links between the same tiers from the link's source, or with {@code reversal} 1 to
   * its target.
   */
  private static List<Integer> listSiblings(int directedLink, int reversal, Topology topology) {
    int farTier = topology.getTier(topology.getTargetDevice(directedLink ^ reversal));
    return topology
        .listEgressLinks(topology.getSourceDevice(directedLink ^ reversal))
        .filter(link -> topology.getTier(topology.getTargetDevice(link)) == farTier)
        .mapToObj(link -> link ^ reversal)
        .toList();
  }

  /** Each port of a host has receive queues of its own. */
  private static boolean fitsReceiveQueue(SampledLoss loss, Topology topology) {
    return topology.isHost(topology.getTargetDevice(loss.directedLink()))
        && loss.sackShare() <= MAX_RECEIVE_QUEUE_SHARE;
  }

  private static Location createLocation(
      SampledLoss loss, List<Integer> otherLinks, String description) {
    List<Integer> links =
        Stream.concat(Stream.of(loss.directedLink()), otherLinks.stream())
            .map(link -> link >> 1)
            .distinct()
            .toList();
    return new Location(links, loss.margin(), description);
  }

  private static Conclusion createConclusion(
      SampledLoss loss, Location location, Source source, Topology topology) {
    return new Conclusion(
        Kind.LINK_FAULT,
        Symptom.LOSS,
        loss.onsetMs(),
        Topology.NONE,
        "the sampled ACKs of %d of about %d flows from %s to %s report missing data%s"
            .formatted(
                loss.counts().outlierFlows(),
                loss.counts().flows(),
                topology.getDeviceName(topology.getSourceDevice(loss.directedLink())),
                topology.getDeviceName(topology.getTargetDevice(loss.directedLink())),
                switch (source) {
                  case PORT_COUNTERS -> ", and the receiving port gets too little light";
                  case SAMPLED_CABLES -> ", unlike those on the other cables";
                  default -> "";
                }),
        Optional.of(
            new Measurement(
                source,
                location,
                true,
                loss.directedLink() & 1,
                loss.counts(),
                loss.computeMinLossRate())));
  }
}
