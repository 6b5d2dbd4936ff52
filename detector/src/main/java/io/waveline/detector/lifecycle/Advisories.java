package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.Evidence;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The pending and open advisories of the checkpoint. */
public final class Advisories {
  private static final int MAX_ADVISORY_COUNT = 2048;

  /** The links of a switch take turns as the cause, so single windows can lack its proposal. */
  private static final int RECENT_WINDOW_COUNT = 3;

  final List<Advisory> entries = new ArrayList<>();

  /** The open advisories that a change of the topology has ended, until they are superseded. */
  private final List<Advisory> endedEntries = new ArrayList<>();

  /**
   * The advisory of a switch.
   *
   * @param links its affected ports
   * @param isEstablished whether it is open, or more than one window has proposed it
   */
  public record SwitchAdvisory(
      int device, BitSet links, long onsetMs, boolean isEstablished, boolean isConfirmed) {}

  /**
   * Ends each advisory with a link id that passes to another cable. That of a switch stays, because
   * it names the same device as before.
   */
  public void changeTopology(TopologyChange change) {
    for (Advisory advisory : List.copyOf(entries)) {
      if (advisory.subject.cause() != AdvisoryCause.SWITCH
          && advisory.subject.listLinks(change.previous()).anyMatch(change::reassignsId)) {
        entries.remove(advisory);
        if (advisory.isOpen) {
          endedEntries.add(advisory);
        }
      }
    }
  }

  /** Returns the links whose evidence decides when the open advisories end. */
  public IntStream listLeadingLinks(Topology topology) {
    return entries.stream()
        .filter(advisory -> advisory.isOpen)
        .mapToInt(advisory -> topology.findLink(advisory.leadingLinkId))
        .filter(link -> link != Topology.NONE);
  }

  /** Returns the advisories of switches that recent windows have proposed. */
  public List<SwitchAdvisory> listFailingSwitches(Topology topology) {
    return entries.stream()
        .filter(
            advisory ->
                advisory.proposedSubject.cause() == AdvisoryCause.SWITCH
                    && advisory.wasProposedWithin(RECENT_WINDOW_COUNT))
        .map(
            advisory ->
                new SwitchAdvisory(
                    topology.findDevice(advisory.proposedSubject.device()),
                    advisory
                        .proposedSubject
                        .listLinks(topology)
                        .collect(BitSet::new, BitSet::set, BitSet::or),
                    advisory.onsetMs,
                    advisory.isEstablished(),
                    advisory.isConfirmed && advisory.subject.isSwitch()))
        .filter(advisory -> advisory.device != Topology.NONE && !topology.isHost(advisory.device))
        .toList();
  }

  /**
   * Returns whether the open advisory of a switch has replaced the unconfirmed {@code advisory}.
   */
  boolean isReplacedBySwitch(Advisory advisory) {
    return !advisory.isConfirmed
        && !advisory.subject.isSwitch()
        && !advisory.wasProposedWithin(1)
        && entries.stream()
            .anyMatch(
                other ->
                    other.isOpen
                        && other.subject.isSwitch()
                        && other.wasProposedWithin(1)
                        && advisory.subject.linkIds().stream()
                            .allMatch(other.proposedSubject::containsLink));
  }

  /** Returns the switches that have an open advisory. */
  public IntStream listAdvisedSwitches(Topology topology) {
    return entries.stream()
        .filter(advisory -> advisory.isOpen && advisory.subject.cause() == AdvisoryCause.SWITCH)
        .mapToInt(advisory -> topology.findDevice(advisory.subject.device()))
        .filter(device -> device != Topology.NONE);
  }

  /** Returns whether an open advisory names {@code link}, and only links of {@code links}. */
  boolean hasAdvisoryWithin(int link, BitSet links, Topology topology) {
    return entries.stream()
        .filter(advisory -> advisory.isOpen)
        .filter(advisory -> advisory.subject.listLinks(topology).allMatch(links::get))
        .anyMatch(
            advisory -> advisory.subject.listLinks(topology).anyMatch(named -> named == link));
  }

  /** Returns the links that the open advisories name. */
  public BitSet findNamedLinks(Topology topology) {
    BitSet links = new BitSet();
    entries.stream()
        .filter(advisory -> advisory.isOpen)
        .flatMapToInt(advisory -> advisory.subject.listLinks(topology))
        .forEach(links::set);
    return links;
  }

  /**
   * Gives each advisory one of a window's {@code proposals}, which are ordered strongest first: the
   * first suspected fault, the first that is confirmed or has its subject, or else the first that
   * matches. Those of one switch add their ports to it. The result begins with the supersessions of
   * {@link #endedEntries}.
   */
  List<AdvisoryChange> applyProposals(List<Proposal> proposals, long endMs, Topology topology) {
    Map<Advisory, Proposal> selected = new LinkedHashMap<>();
    for (Proposal proposal : proposals) {
      findOrAddAdvisory(proposal, proposals)
          .ifPresent(
              advisory ->
                  selected.merge(
                      advisory,
                      proposal,
                      (first, later) -> mergeProposals(first, later, advisory)));
    }
    List<AdvisoryChange> changes = new ArrayList<>();
    for (Advisory ended : endedEntries) {
      changes.add(ended.createSupersession(AdvisoryReason.DRAINED, new Evidence(0, 0, 0)));
    }
    endedEntries.clear();
    selected.forEach(
        (advisory, proposal) -> changes.addAll(advisory.applyProposal(proposal, endMs, topology)));
    return changes;
  }

  private static Proposal mergeProposals(Proposal first, Proposal later, Advisory advisory) {
    Proposal selected =
        rankProposal(later, advisory) > rankProposal(first, advisory) ? later : first;
    return first.subject().hasSameSwitch(later.subject())
        ? selected.withSubject(first.subject().addLinks(later.subject()))
        : selected;
  }

  private static int rankProposal(Proposal proposal, Advisory advisory) {
    if (proposal.subject().isSuspectedFault()) {
      return 3;
    }
    if (proposal.isConfirmed() && !advisory.isConfirmed) {
      return 2;
    }
    if (proposal.subject().hasSameSwitch(advisory.subject)) {
      return 1;
    }
    return (advisory.isOpen && proposal.subject().equals(advisory.subject)) ? 1 : 0;
  }

  /**
   * The feed identifies an advisory by its subject, so an equal subject takes precedence. A link's
   * own advisory precedes that of its switch.
   */
  private Optional<Advisory> findOrAddAdvisory(Proposal proposal, List<Proposal> proposals) {
    Optional<Advisory> match =
        entries.stream()
            .filter(
                advisory ->
                    advisory.subject.equals(proposal.subject())
                        || advisory.subject.hasSameSwitch(proposal.subject()))
            .findFirst()
            .or(
                () ->
                    entries.stream()
                        .filter(
                            advisory ->
                                !proposal.subject().isSwitch()
                                    && advisory.matchesProposal(proposal)
                                    && !hasOtherCause(advisory, proposal, proposals))
                        .min(Comparator.comparing(advisory -> advisory.subject.isSwitch())));
    if (match.isPresent() || entries.size() >= MAX_ADVISORY_COUNT) {
      return match;
    }
    entries.add(new Advisory(proposal));
    return Optional.of(entries.getLast());
  }

  /** Returns whether the link has an open {@code host_or_link} advisory. */
  public boolean hasHostAdvisory(String linkId) {
    return hasOpenAdvisory(linkId, AdvisoryCause.HOST_OR_LINK);
  }

  boolean hasOpenAdvisory(String linkId, AdvisoryCause cause) {
    return entries.stream()
        .anyMatch(
            entry ->
                entry.isOpen
                    && entry.subject.cause() == cause
                    && entry.subject.containsLink(linkId));
  }

  /**
   * Returns whether an open set lacks the link of {@code proposal}, and one of its own is faulty.
   */
  private static boolean hasOtherCause(
      Advisory advisory, Proposal proposal, List<Proposal> proposals) {
    return advisory.isOpen
        && advisory.subject.cause() == AdvisoryCause.LINK_SET
        && proposal.subject().cause() == AdvisoryCause.LINK_SET
        && !advisory.subject.containsLink(proposal.linkId())
        && proposals.stream().anyMatch(other -> advisory.subject.containsLink(other.linkId()));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(entries, Advisory::writeTo).writeList(endedEntries, Advisory::writeTo);
  }

  public static Advisories readFrom(BinaryReader reader, int version) {
    Advisories advisories = new Advisories();
    advisories.entries.addAll(reader.readList(_ -> Advisory.readFrom(reader, version)));
    if (version > 1) {
      advisories.endedEntries.addAll(reader.readList(_ -> Advisory.readFrom(reader, version)));
    }
    return advisories;
  }
}
