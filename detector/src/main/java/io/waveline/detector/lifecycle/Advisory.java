package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Evidence;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One impairment from its first proposal on. It is pending until it has lasted, and then open. */
final class Advisory {
  /** The time from the onset to the latest slow flows from which an impairment is lasting. */
  private static final long MIN_DURATION_MS = 20_000;

  /**
   * The consecutive proposals of one subject that publish it. Each publication multiplies the count
   * by {@link #REVISION_BACKOFF}, so a subject that keeps changing is revised ever more rarely.
   */
  private static final int MIN_PROPOSAL_COUNT = 2;

  private static final int REVISION_BACKOFF = 3;

  /** After this many proposals, a pending advisory is published although its subject changes. */
  private static final int MAX_PENDING_COUNT = 6;

  /** The windows without a proposal that end a pending advisory, or one with another cause. */
  private static final int MAX_UNSUPPORTED_WINDOWS = 12;

  /** The windows without flows after which the links are taken to be out of service. */
  private static final int MAX_IDLE_WINDOWS = 120;

  Subject subject;

  /** The link of the subject that explained the slow flows last. It stays a candidate. */
  String leadingLinkId;

  boolean isOpen;

  /** Whether it was last raised as confirmed. It stays so until it ends or its subject changes. */
  boolean isConfirmed;

  private Recovery recovery;
  long onsetMs;

  /** The latest proposed subject, and the consecutive proposals of it. */
  Subject proposedSubject;

  private int repeatCount;
  private int requiredRepeatCount = MIN_PROPOSAL_COUNT;
  private int proposalCount;
  private int unsupportedWindowCount;
  private int idleWindowCount;

  /** The remaining windows in which the sample can hold the flows of a past congestion. */
  private int graceWindowCount;

  Advisory(Proposal proposal) {
    this(
        proposal.subject(),
        proposal.linkId(),
        new Recovery(proposal.hypothesis()),
        proposal.conclusion().onsetMs());
  }

  private Advisory(Subject subject, String leadingLinkId, Recovery recovery, long onsetMs) {
    this.subject = subject;
    this.leadingLinkId = leadingLinkId;
    this.recovery = recovery;
    this.onsetMs = onsetMs;
    proposedSubject = subject;
  }

  /** Returns whether {@code proposal}, which names no switch, is about this impairment. */
  boolean matchesProposal(Proposal proposal) {
    Subject proposed = proposal.subject();
    if (subject.isSuspectedFault()) {
      return subject.containsLink(proposal.linkId());
    }
    if (proposed.isSuspectedFault() && subject.isSwitch()) {
      // The fault of one link does not account for the other links of a switch.
      return false;
    }
    return subject.containsLink(proposal.linkId()) || proposed.containsLink(leadingLinkId);
  }

  /** Returns whether the advisory is open, or more than one window has proposed its subject. */
  boolean isEstablished() {
    return isOpen || repeatCount >= MIN_PROPOSAL_COUNT;
  }

  /** Returns whether one of the last {@code windowCount} windows had a proposal. */
  boolean wasProposedWithin(int windowCount) {
    return unsupportedWindowCount <= windowCount;
  }

  /** Takes the strongest matching proposal of the window that ends at {@code endMs}. */
  List<AdvisoryChange> applyProposal(Proposal original, long endMs, Topology topology) {
    // The ports of a switch take turns in showing its impairment, so they accumulate.
    Proposal proposal =
        original.withSubject(
            Stream.of(subject, proposedSubject)
                .filter(original.subject()::hasSameSwitch)
                .map(earlier -> earlier.retainPorts(topology))
                .reduce(original.subject(), Subject::addLinks));
    boolean isSameSwitch = isOpen && subject.hasSameSwitch(proposal.subject());
    boolean isRepeat =
        proposal.subject().equals(proposedSubject)
            || (!isSameSwitch && proposal.subject().hasSameSwitch(proposedSubject));
    // A confirmation skips the backoff. If its withdrawal did too, two subjects could alternate
    // without limit.
    boolean isEarlyWithdrawal =
        isConfirmed && !proposal.isConfirmed() && repeatCount < requiredRepeatCount;
    unsupportedWindowCount = 0;
    idleWindowCount = 0;
    proposalCount++;
    repeatCount = isRepeat ? repeatCount + 1 : 1;
    proposedSubject = proposal.subject();
    onsetMs = Math.min(onsetMs, proposal.conclusion().onsetMs());
    long durationMs =
        endMs
            - proposal.conclusion().countQuietWindows(proposal.candidate()) * Windows.LENGTH_MS
            - onsetMs;
    // A win of the link fault has already outlasted the other causes.
    boolean isStable =
        repeatCount >= requiredRepeatCount
            || (proposedSubject.isSuspectedFault() && !isEarlyWithdrawal);
    boolean isLasting = durationMs >= MIN_DURATION_MS || proposedSubject.isSuspectedFault();
    // The policy has tested the duration and the consistency of what it confirms.
    boolean isDue =
        (proposal.isConfirmed() && !isConfirmed)
            || (isOpen
                ? isStable && !proposedSubject.equals(subject) && !(isSameSwitch && isMinorGrowth())
                : (isStable || proposalCount >= MAX_PENDING_COUNT) && isLasting);
    List<AdvisoryChange> changes = new ArrayList<>();
    if (isDue && isOpen) {
      changes.add(
          createSupersession(
              (proposedSubject.equals(subject)
                      || (isSameSwitch && !isConfirmed && proposal.isConfirmed()))
                  ? AdvisoryReason.CONFIRMED
                  : AdvisoryReason.RELOCALIZED,
              proposal.candidate().summarizeEvidence()));
    }
    if (isDue || !isOpen) {
      subject = proposedSubject;
      leadingLinkId = proposal.linkId();
      recovery = new Recovery(proposal.hypothesis());
    }
    if (isDue) {
      isOpen = true;
      isConfirmed = proposal.isConfirmed() || (isSameSwitch && isConfirmed);
      requiredRepeatCount *= REVISION_BACKOFF;
      changes.add(proposal.createChange(isConfirmed));
    }
    return changes;
  }

  /** A confirmed advisory pages whenever it is raised, so its ports must double for that. */
  private boolean isMinorGrowth() {
    return isConfirmed
        && subject.linkIds().stream().allMatch(proposedSubject::containsLink)
        && proposedSubject.linkIds().size() < 2 * subject.linkIds().size();
  }

  /**
   * Takes in one window and returns the reason to end the advisory, if there is one.
   *
   * @param evidence of the leading link, or null if no link of the subject is a candidate
   * @param hasOtherCause whether that link's slow flows were attributed to another cause
   * @param isHidden whether the impairment can last while that link has no slow flows
   */
  @Nullable AdvisoryReason advanceWindow(
      @Nullable WindowEvidence evidence,
      boolean hasOtherCause,
      boolean isHidden,
      Observation observation) {
    graceWindowCount =
        (isConfirmed && evidence != null && evidence.candidate.isCongested())
            ? MAX_UNSUPPORTED_WINDOWS
            : Math.max(0, graceWindowCount - 1);
    if (isOpen && isUnobservable(evidence, observation)) {
      unsupportedWindowCount = 1;
      return null;
    }
    AlarmReason reason =
        (evidence == null || isHidden)
            ? null
            : recovery.advanceWindow(evidence, /* isUnobserved= */ false, observation);
    unsupportedWindowCount = isHidden ? 1 : unsupportedWindowCount;
    if (unsupportedWindowCount++ == 0) {
      return null;
    }
    if (reason == AlarmReason.RECOVERED) {
      return AdvisoryReason.RECOVERED;
    }
    if (reason != null
        || (unsupportedWindowCount > MAX_UNSUPPORTED_WINDOWS
            && graceWindowCount == 0
            && (hasOtherCause || !isOpen))) {
      return AdvisoryReason.RELOCALIZED;
    }
    idleWindowCount =
        (evidence != null && recovery.hasFlows(evidence, observation)) ? 0 : idleWindowCount + 1;
    boolean isRouted = subject.listLinks(observation.getTopology()).anyMatch(observation::isRouted);
    return idleWindowCount >= (isRouted ? MAX_IDLE_WINDOWS : MAX_UNSUPPORTED_WINDOWS)
        ? AdvisoryReason.DRAINED
        : null;
  }

  /**
   * Takes in a window without slow flows in which a cable of the subject is out of service. The
   * healthy flows of its siblings then show no repair.
   */
  @Nullable AdvisoryReason addDrainedWindow() {
    unsupportedWindowCount++;
    return ++idleWindowCount >= MAX_UNSUPPORTED_WINDOWS ? AdvisoryReason.DRAINED : null;
  }

  /** Any excluded link of a set may be the faulty one, while a switch shows on its other links. */
  private boolean isUnobservable(@Nullable WindowEvidence evidence, Observation observation) {
    return (subject.cause() == AdvisoryCause.SWITCH && evidence != null
            ? IntStream.of(evidence.link)
            : subject.listLinks(observation.getTopology()))
        .anyMatch(
            link ->
                observation.unknownRoutes().containsLink(link)
                    || (observation.hidesRecovery(link) && observation.isRouted(link)));
  }

  AdvisoryChange createSupersession(AdvisoryReason reason, Evidence evidence) {
    return AdvisoryChange.supersede(subject.linkIds(), subject.cause(), reason, evidence);
  }

  void writeTo(BinaryWriter writer) {
    subject.writeTo(writer);
    recovery.writeTo(writer.writeString(leadingLinkId));
    proposedSubject.writeTo(writer.writeLong(onsetMs));
    writer
        .writeBoolean(isOpen)
        .writeVarLong(repeatCount)
        .writeVarLong(requiredRepeatCount)
        .writeVarLong(proposalCount)
        .writeVarLong(unsupportedWindowCount)
        .writeVarLong(idleWindowCount)
        .writeBoolean(isConfirmed)
        .writeVarLong(graceWindowCount);
  }

  static Advisory readFrom(BinaryReader reader, int version) {
    Advisory advisory =
        new Advisory(
            Subject.readFrom(reader),
            reader.readString(),
            Recovery.readFrom(reader),
            reader.readLong());
    advisory.proposedSubject = Subject.readFrom(reader);
    advisory.isOpen = reader.readBoolean();
    advisory.repeatCount = reader.readVarInt();
    advisory.requiredRepeatCount = reader.readVarInt();
    advisory.proposalCount = reader.readVarInt();
    advisory.unsupportedWindowCount = reader.readVarInt();
    advisory.idleWindowCount = reader.readVarInt();
    advisory.isConfirmed = version > 2 && reader.readBoolean();
    advisory.graceWindowCount = version > 2 ? reader.readVarInt() : 0;
    return advisory;
  }
}
