package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Bounds what baselines and host offsets learn by their older past. One that departs too far from
 * its {@link Reference}, or whose learned cause ends, is restored. A fault that grew slowly or
 * behind another cause thus becomes a step, which inference examines like any other.
 */
public final class ReferenceBaselines {
  /** From this age on a baseline is a reference, and from half of it on it can be restored. */
  private static final int REFERENCE_AGE = 48;

  /** A fall of an offset by this many octaves is one level of departure. */
  private static final double OCTAVES_PER_LEVEL = 0.25;

  private static final int SLOW_HOST_OFFSET = -2 * LogThroughput.UNITS_PER_OCTAVE;

  private final HostOffsets offsets;

  /** By link. The reference of any other link is the fabric's rate. */
  private final TreeMap<Integer, Reference> references = new TreeMap<>();

  private ReferenceBaselines(HostOffsets offsets) {
    this.offsets = offsets;
  }

  /** Returns references that begin with the present {@code hosts}. */
  public static ReferenceBaselines create(HostOffsets hosts) {
    return new ReferenceBaselines(hosts.copyOffsets());
  }

  /** Call this before the window is learned. Returns the links whose baselines it has restored. */
  public BitSet advanceWindow(Topology topology, LearnedWindow window) {
    BitSet departedLinks = findDepartedLinks(topology, window);
    departedLinks.stream()
        .forEach(
            link -> references.computeIfAbsent(link, _ -> new Reference(window.baselines(), link)));
    BitSet restoredLinks = new BitSet();

    references.forEach(
        (link, reference) -> {
          if (window.decisions().acceptedLinks().get(link)) {
            reference.acceptChange(link, window.baselines(), window.model());
          }

          if (!window.decisions().impairedLinks().get(link)
              && window.baselines().getAge(link) >= REFERENCE_AGE / 2) {
            restoredLinks.set(link, reference.advanceWindow(link, window, offsets));
          }
        });
    window
        .decisions()
        .healthyOffsets()
        .forEach(
            (link, healthy) -> {
              unlearnFault(link, healthy, window);
              restoredLinks.set(link);
            });
    // While an offset crept down, the baseline would learn that most flows are outliers.
    window.decisions().offsetFalls().forEach(window.hosts()::lowerOffsets);

    // The other links of the slow flows have learned them too, and would explain them.
    references.forEach(
        (link, reference) -> {
          if (window.decisions().crossedLinks().get(link) && !reference.isAccepted()) {
            reference.restoreRates(link, window);
          }
        });
    departedLinks.or(window.decisions().frozenLinks());
    references.keySet().stream()
        .filter(window.decisions().learnedAdvisoryLinks()::get)
        .forEach(departedLinks::set);
    references
        .entrySet()
        .removeIf(
            entry -> !departedLinks.get(entry.getKey()) && entry.getValue().countIdleWindow());
    return restoredLinks;
  }

  /** A fault against a typical host is in the reference too, so both get the fabric's rates. */
  private void unlearnFault(int link, HostOffsets.Pair audited, LearnedWindow window) {
    HostOffsets.Pair healthy = audited;
    if (healthy.equals(HostOffsets.Pair.TYPICAL)) {
      references.remove(link);
      healthy = estimateHealthyOffsets(link, window);
    }
    Reference reference =
        references.computeIfAbsent(link, _ -> new Reference(new LinkBaselines(1), 0));
    reference.restoreRates(link, window);
    reference.beginSpreading();
    window.hosts().setOffsets(link, healthy);
    offsets.setOffsets(link, healthy);
  }

  /**
   * Offsets above the host's own would keep the alarm open after the repair. Stalled flows have not
   * lowered them, and otherwise they rise only to those of a slow host.
   */
  private static HostOffsets.Pair estimateHealthyOffsets(int link, LearnedWindow window) {
    HostOffsets.Pair learned = window.hosts().getOffsets(link);
    boolean hasStalls =
        window.model().getExcessRate(link, 0, Severity.STALLED)
                + window.model().getExcessRate(link, 1, Severity.STALLED)
            > 0;
    return hasStalls
        ? learned
        : new HostOffsets.Pair(
            Math.max(learned.up(), SLOW_HOST_OFFSET), Math.max(learned.down(), SLOW_HOST_OFFSET));
  }

  /** Returns the reference offsets of a host link. */
  public HostOffsets.Pair getOffsets(int link) {
    return offsets.getOffsets(link);
  }

  /** Returns how far a host link's offsets and outlier rates are from its reference, or 0. */
  public int computeDepartureLevel(int link, LearnedWindow window) {
    if (window.baselines().getAge(link) < REFERENCE_AGE) {
      return 0;
    }
    Reference reference = window.model().hasExcess(link) ? references.get(link) : null;
    return (int) (window.hosts().computeFall(link, offsets) / OCTAVES_PER_LEVEL)
        + (reference == null ? 0 : reference.computeRateLevel(link, window));
  }

  /**
   * Returns whether {@code link} has departed from an earlier baseline, or is too new to have one.
   */
  public boolean mayHaveDeparted(int link, LinkBaselines baselines) {
    return references.containsKey(link) || baselines.getAge(link) <= REFERENCE_AGE;
  }

  /** Returns whether the baseline of {@code link} has, or is learning, an accepted change. */
  public boolean hasAcceptedChange(int link) {
    Reference reference = references.get(link);
    return reference != null && reference.isAccepted();
  }

  /** Returns the links whose slow flows show the other links that have learned them. */
  public BitSet findSpreadingLinks() {
    BitSet links = new BitSet();
    references.forEach((link, reference) -> links.set(link, reference.isSpreading()));
    return links;
  }

  /**
   * Returns the core links that {@link #advanceWindow} can compare with their parallel links, apart
   * from the candidates.
   */
  public BitSet findComparedLinks(LinkBaselines baselines, ExcessRates excesses) {
    BitSet links = new BitSet();
    IntStream.concat(
            excesses.copyLinks().stream().filter(link -> baselines.getAge(link) >= REFERENCE_AGE),
            references.keySet().stream().mapToInt(Integer::intValue))
        .filter(baselines.getLinks().getSwitchLinks()::contains)
        .forEach(links::set);
    return links;
  }

  /** Also lets the reference offsets follow hosts that are new or have become faster. */
  private BitSet findDepartedLinks(Topology topology, LearnedWindow window) {
    BitSet links = (BitSet) window.decisions().changedLinks().clone();
    links.or(window.decisions().acceptedLinks());
    // A core link has no offsets, so it can depart only by an excess.
    BitSet testedLinks = window.model().copyExcessLinks();
    offsets
        .getLinks()
        .listHostRanges()
        .forEach(range -> testedLinks.set(range.start(), range.end()));
    BitSet referencedLinks = new BitSet();
    references.keySet().forEach(referencedLinks::set);
    for (int link = testedLinks.nextSetBit(0); link >= 0; link = testedLinks.nextSetBit(link + 1)) {
      if (window.baselines().getAge(link) >= REFERENCE_AGE || referencedLinks.get(link)) {
        offsets.limitFall(link, window.hosts(), Reference.OFFSET_SLACK);
        if (window.model().hasExcess(link)
            || window.hosts().computeFall(link, offsets) > Reference.OFFSET_SLACK) {
          links.set(link);
        }
      } else if (topology.isHostLink(link)) {
        offsets.copyLink(window.hosts(), link, link);
      }
    }
    return links;
  }

  /** Returns the references for the new topology, whose host offsets are {@code hosts}. */
  public ReferenceBaselines changeTopology(Topology previous, Topology current, HostOffsets hosts) {
    ReferenceBaselines moved = create(hosts);
    for (int link = 0; link < previous.getHostLinkCount(); link++) {
      int target = RemovedBaselines.findSuccessor(previous, link, current);
      if (target != Topology.NONE && current.isHostLink(target >> 1)) {
        moved.offsets.copyLink(offsets, link, target >> 1);
      }
    }
    references.forEach(
        (link, reference) -> {
          int target = RemovedBaselines.findSuccessor(previous, link, current);
          if (target != Topology.NONE && (target & 1) == 0) {
            moved.references.put(target >> 1, reference);
          }
        });
    return moved;
  }

  public void writeTo(BinaryWriter writer) {
    offsets.writeTo(writer);
    writer.writeList(
        references.entrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeVarLong(entry.getKey())));
  }

  /** Takes the references of {@code links} from {@code source}, which keeps sharing them. */
  public void addLinks(ReferenceBaselines source, RangeIndex links) {
    offsets.copyLinks(source.offsets, links);
    links
        .listRanges()
        .forEach(range -> references.putAll(source.references.subMap(range.start(), range.end())));
  }

  /** Reads references that were written with the index {@code links}. */
  public static ReferenceBaselines readFrom(BinaryReader reader, int version, RangeIndex links) {
    ReferenceBaselines baselines = new ReferenceBaselines(HostOffsets.readFrom(reader, links));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      baselines.references.put(reader.readVarInt(), Reference.readFrom(reader, version));
    }
    return baselines;
  }
}
