package io.waveline.simulator;

import io.waveline.common.InvalidInputException;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.RackRange;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.scenario.Event.Tier;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.traffic.LinkLoads;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Chooses the link of each event. A tier's links are not chosen twice until all have been. */
final class TargetSelector {
  private final ClosNetwork network;
  private final LinkLoads loads;
  private final Map<String, Integer> linksByLabel = new HashMap<>();
  private final BitSet usedLinks = new BitSet();

  TargetSelector(ClosNetwork network, LinkLoads loads) {
    this.network = network;
    this.loads = loads;
  }

  int selectLink(Event event, SeededRandom random) {
    int link = findLink(event.target(), random);
    usedLinks.set(link);
    if (event.label() != null) {
      linksByLabel.put(event.label(), link);
    }
    return link;
  }

  private int findLink(Event.Target target, SeededRandom random) {
    if (target.link() != null) {
      int link = network.findLink(target.link());
      if (link < 0) {
        throw new InvalidInputException(
            "target.link %s is not one of L0 to L%d"
                .formatted(target.link(), network.getLinkCount() - 1));
      }
      return link;
    }
    RackRange around = new RackRange(0, network.rackCount);
    if (target.sameAs() != null) {
      Integer labelled = linksByLabel.get(target.sameAs());
      if (labelled == null) {
        throw new InvalidInputException(
            "target.same_as '" + target.sameAs() + "' is not the label of an earlier event");
      }
      if (target.tier() == null) {
        return labelled;
      }
      around = network.getLowerSwitch(labelled).racks;
    }
    int[] candidates = findCandidates(Objects.requireNonNullElse(target.tier(), Tier.HOST), around);
    Comparator<Integer> byLoad =
        Comparator.comparingDouble(link -> loads.getLoad(2 * link) + loads.getLoad(2 * link + 1));
    return switch (target.pick()) {
      case RANDOM -> candidates[random.nextIndex(candidates.length)];
      case BUSIEST -> IntStream.of(candidates).boxed().max(byLoad).orElseThrow();
      case QUIETEST -> IntStream.of(candidates).boxed().min(byLoad).orElseThrow();
    };
  }

  /** A tier that the fabric lacks is replaced with the next lower one. */
  private int[] findCandidates(Tier tier, RackRange around) {
    int[] links =
        IntStream.range(network.getFirstLink(tier), network.getEndLink(tier))
            .filter(
                link -> {
                  RackRange below = network.getLowerSwitch(link).racks;
                  return around.contains(below) || below.contains(around);
                })
            .flatMap(link -> network.listCables(2 * link))
            .map(cable -> cable / 2)
            .toArray();
    if (links.length == 0) {
      return findCandidates(network.getTier(network.getFirstLink(tier) - 1), around);
    }
    int[] unused = IntStream.of(links).filter(link -> !usedLinks.get(link)).toArray();
    if (unused.length > 0) {
      return unused;
    }
    IntStream.of(links).forEach(usedLinks::clear);
    return links;
  }
}
