package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.sample.LinkSample;
import io.waveline.detector.attribution.sample.Recurrence;
import io.waveline.detector.lifecycle.OpenAlarm;
import io.waveline.detector.localization.CandidateView;
import io.waveline.detector.localization.CauseHistory;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.LocationEvidence;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.PolicyState;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.LinkExplanation.WindowCounts;
import io.waveline.window.verdict.Rounding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the checkpoint remembers about a link on the watchlist. */
public final class Candidate implements CandidateView {
  private static final int MAX_HISTORY_LENGTH = 24;

  /** Changes only with the topology. */
  private int link;

  /** The cumulative sum of each of the {@link Hypotheses}, given the stronger causes. */
  private final float[] scores = new float[Hypotheses.COUNT];

  private CauseHistory causeHistory = new CauseHistory(0);

  private boolean isCause;

  private final LocationEvidence location = new LocationEvidence();

  private final OutageHistory outages = new OutageHistory();
  private Episode episode = new Episode();

  /** Consecutive windows without evidence for a fault. */
  private int quietWindowCount;

  /** It is set anew in each window. */
  private boolean hasSwitchEvidence;

  private boolean hasRepairEvidence;

  /** Whether the link is sampled for a {@link HostAudit}. It is set anew in each window. */
  private boolean isAudited;

  /** Whether the link is leaving its baseline, so that peer groups must not learn its outliers. */
  private boolean isChanging;

  /** The windows in which the link's baseline was not updated. */
  private int frozenWindowCount;

  private boolean isCongested;

  /** The highest utilization of the present congestion. */
  private float peakUtilization;

  /**
   * The end of the latest window with the load that filled the link, or {@link Episode#NO_TIME}.
   */
  private long lastLoadedMs = Episode.NO_TIME;

  /** The flows from which the cause is attributed, while the link has a score. */
  private @Nullable LinkSample sample;

  /** While the link has an alarm: what was seen, and the causes that were ruled out. */
  private String alarmReason = "";

  private List<LinkExplanation.Alternative> alarmAlternatives = List.of();

  private @Nullable OpenAlarm alarm;

  private final List<WindowCounts> history = new ArrayList<>();

  Candidate(int link) {
    this.link = link;
  }

  @Override
  public int findBestHypothesis() {
    int best = 0;
    float bestScore = scores[0];
    for (int hypothesis = 1; hypothesis < scores.length; hypothesis++) {
      if (scores[hypothesis] > bestScore) {
        best = hypothesis;
        bestScore = scores[hypothesis];
      }
    }
    return best;
  }

  @Override
  public double getScore() {
    return scores[findBestHypothesis()];
  }

  public int getPattern() {
    return Hypotheses.getPattern(findBestHypothesis());
  }

  @Override
  public int countQuietWindows() {
    return hasSwitchEvidence ? 0 : quietWindowCount;
  }

  @Override
  public boolean isCongested() {
    return isCongested;
  }

  /** Returns whether the link is congested by a load that its records show. */
  public boolean isFull() {
    return isCongested && peakUtilization >= Incasts.FLOOD_UTILIZATION;
  }

  @Override
  public int getLink() {
    return link;
  }

  @Override
  public boolean hasAlarm() {
    return alarm != null;
  }

  @Override
  public boolean isCause() {
    return isCause;
  }

  @Override
  public boolean hasSwitchEvidence() {
    return hasSwitchEvidence;
  }

  @Override
  public LocationEvidence getLocation() {
    return location;
  }

  @Override
  public CauseHistory getCauseHistory() {
    return causeHistory;
  }

  /** Returns whether the link has an alarm, or a fault that is shown to be confined to it. */
  public boolean hasOwnFault() {
    return hasAlarm() || episode.policyState.isConfined();
  }

  public Episode getEpisode() {
    return episode;
  }

  public OutageHistory getOutages() {
    return outages;
  }

  public int getQuietWindowCount() {
    return quietWindowCount;
  }

  public boolean isChanging() {
    return isChanging;
  }

  public float getPeakUtilization() {
    return peakUtilization;
  }

  public @Nullable LinkSample getSample() {
    return sample;
  }

  public @Nullable OpenAlarm getAlarm() {
    return alarm;
  }

  public String getAlarmReason() {
    return alarmReason;
  }

  public List<LinkExplanation.Alternative> getAlarmAlternatives() {
    return alarmAlternatives;
  }

  public List<WindowCounts> getHistory() {
    return Collections.unmodifiableList(history);
  }

  @Override
  public Evidence getLatestEvidence() {
    WindowCounts counts = history.getLast();
    return new Evidence(counts.flows(), counts.outlierFlows(), counts.expectedOutlierFlows());
  }

  float getHypothesisScore(int hypothesis) {
    return scores[hypothesis];
  }

  void setHypothesisScore(int hypothesis, double score) {
    scores[hypothesis] = (float) score;
  }

  void fillScores(int hypothesisCount, double score) {
    Arrays.fill(scores, 0, hypothesisCount, (float) score);
  }

  boolean isAudited() {
    return isAudited;
  }

  void setAudited(boolean isAudited) {
    this.isAudited = isAudited;
  }

  void setCause(boolean isCause) {
    this.isCause = isCause;
  }

  @Override
  public boolean hasRepairEvidence() {
    return hasRepairEvidence;
  }

  void setSwitchEvidence(boolean hasSwitchEvidence, boolean hasRepairEvidence) {
    this.hasRepairEvidence = hasRepairEvidence;
    this.hasSwitchEvidence = hasSwitchEvidence;
  }

  void setChanging(boolean isChanging) {
    this.isChanging = isChanging;
  }

  void addQuietWindow() {
    quietWindowCount++;
  }

  void resetQuietWindowCount() {
    quietWindowCount = 0;
  }

  int getFrozenWindowCount() {
    return frozenWindowCount;
  }

  /** Returns whether the baseline is about to accept the slow flows, which takes a fit of them. */
  public boolean isBaselineDue() {
    return frozenWindowCount == BaselineFreezer.MAX_FROZEN_WINDOWS;
  }

  void addFrozenWindow() {
    frozenWindowCount++;
  }

  /** See {@link Recurrence#isInRecurringGap}. Returns false without a sample. */
  public boolean isInRecurringGap(long timeMs) {
    return sample != null && Recurrence.isInRecurringGap(sample.listFlows(), timeMs);
  }

  LinkSample getOrCreateSample() {
    if (sample == null) {
      sample = new LinkSample();
    }
    return sample;
  }

  void discardSample() {
    sample = null;
  }

  void openAlarm(OpenAlarm newAlarm) {
    alarm = newAlarm;
  }

  void closeAlarm() {
    alarm = null;
    resetEvidence();
  }

  void explainAlarm(String reason, List<LinkExplanation.Alternative> alternatives) {
    alarmReason = reason;
    alarmAlternatives = alternatives;
  }

  /** Returns a candidate for {@code newLink} with this one's alarm, but none of its evidence. */
  Candidate copyAlarm(int newLink) {
    Candidate copy = new Candidate(newLink);
    copy.alarm = alarm;
    copy.causeHistory = new CauseHistory(getPriority());
    copy.history.addAll(history);
    return copy;
  }

  void addCongestedWindow(double utilization) {
    peakUtilization = (float) Math.max(isCongested ? peakUtilization : 0, utilization);
    isCongested = true;
  }

  void endCongestion() {
    isCongested = false;
  }

  /**
   * Discards the evidence once the load that filled the link is gone, and the flows that met it
   * have been exported. Those would otherwise outweigh a later fault for the two minutes of a
   * sample.
   */
  void trackEndOfLoad(Observation observation) {
    long endMs = observation.context().getEndMs();
    boolean wasFull = lastLoadedMs != Episode.NO_TIME || isFull();
    if (wasFull
        && (observation.getHigherUtilization(link) >= Incasts.FLOOD_UTILIZATION / 2
            || !observation.coverage().isComplete())) {
      lastLoadedMs = endMs;
    }
    if (lastLoadedMs != Episode.NO_TIME
        && endMs - lastLoadedMs >= 2 * observation.getSliceLatencyMs(link)) {
      resetEvidence();
    }
  }

  void resetEvidence() {
    Arrays.fill(scores, 0);
    sample = null;
    isCongested = false;
    lastLoadedMs = Episode.NO_TIME;
    beginEpisode();
  }

  /**
   * Behind an opaque hash, a link in maintenance stays a candidate and explains the slow flows that
   * may cross it. That evidence, and that of the links tied with it, ends with the maintenance.
   */
  void discardExcludedEvidence(Observation observation) {
    if (!history.isEmpty()
        && Stream.concat(Stream.of(link), location.findTiedLinks().stream())
            .anyMatch(
                other ->
                    !observation.isExcluded(other)
                        && history.getLast().startMs() < observation.getExcludedUntilMs(other))) {
      resetEvidence();
      resetFrozenWindowCount();
      history.clear();
    }
  }

  /** Moves the evidence to the new indexes. It is void if a link that may be its cause is gone. */
  void changeTopology(TopologyChange change) {
    if (location.findTiedLinks().stream().anyMatch(tied -> change.mapLink(tied) == Topology.NONE)) {
      resetEvidence();
    }
    location.renumberLinks(change::mapLink);
    episode.hostPairs.clearPairs();
    episode.blockedPaths.clearCounts();
    episode.establishedCause = null;
    episode.siblings.changeTopology(link, change);
    link = change.mapLink(link);
  }

  /** Call this when the link has recovered: its next change gets its own time to be learned. */
  void resetFrozenWindowCount() {
    frozenWindowCount = 0;
  }

  /** A series of wins that rests on the switches' evidence goes on without slow flows. */
  void beginEpisode() {
    PolicyState policyState = hasSwitchEvidence ? episode.policyState : PolicyState.INITIAL;
    episode = new Episode();
    episode.policyState = policyState;
    if (isAudited()) {
      // The baseline has learned the slow flows, so they give no score that keeps the episode.
      location.clearAlternatives();
    } else {
      location.clearSums();
    }
  }

  @Override
  public Evidence summarizeEvidence() {
    return new Evidence(
        history.stream().mapToLong(WindowCounts::flows).sum(),
        history.stream().mapToLong(WindowCounts::outlierFlows).sum(),
        Rounding.roundFigure(
            history.stream()
                .mapToDouble(WindowCounts::expectedOutlierFlows)
                .reduce(0, Double::sum)));
  }

  /** Lowers the sums to {@code maxScore}, when another cause accounts for their evidence. */
  void limitScores(double maxScore) {
    for (int hypothesis = 0; hypothesis < scores.length; hypothesis++) {
      scores[hypothesis] = Math.min(scores[hypothesis], (float) maxScore);
    }
  }

  void addHistory(WindowCounts counts) {
    history.add(counts);
    if (history.size() > MAX_HISTORY_LENGTH) {
      history.removeFirst();
    }
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(link)
        .writeFloat(getPriority())
        .writeBoolean(isCause)
        .writeBoolean(isChanging)
        .writeVarLong(quietWindowCount)
        .writeVarLong(frozenWindowCount);
    Codecs.writeFloats(writer, scores);
    episode.writeTo(writer);
    location.writeTo(writer);
    writer
        .writeBoolean(isCongested)
        .writeFloat(peakUtilization)
        .writeVarLong(lastLoadedMs)
        .writeString(alarmReason)
        .writeList(
            alarmAlternatives,
            (other, _) -> writer.writeString(other.cause()).writeString(other.detail()))
        .writeBoolean(sample != null);
    if (sample != null) {
      sample.writeTo(writer);
    }
    writer.writeBoolean(alarm != null);
    if (alarm != null) {
      alarm.writeTo(writer);
    }
    writer.writeList(
        history,
        (counts, _) ->
            writer
                .writeLong(counts.startMs())
                .writeVarLong(counts.flows())
                .writeVarLong(counts.outlierFlows())
                .writeDouble(counts.expectedOutlierFlows()));
    Codecs.writeInts(writer, causeHistory.listLongSlowFlows());
    outages.writeTo(writer);
  }

  static Candidate readFrom(BinaryReader reader, int version) {
    Candidate candidate = new Candidate(reader.readVarInt());
    float priority = reader.readFloat();
    candidate.isCause = reader.readBoolean();
    candidate.isChanging = reader.readBoolean();
    candidate.quietWindowCount = reader.readVarInt();
    candidate.frozenWindowCount = reader.readVarInt();
    Codecs.readFloats(reader, candidate.scores);
    candidate.episode = Episode.readFrom(reader, version);
    candidate.getLocation().readFrom(reader, version);
    candidate.isCongested = reader.readBoolean();
    candidate.peakUtilization = reader.readFloat();
    candidate.lastLoadedMs = version == 1 ? Episode.NO_TIME : reader.readVarLong();
    candidate.alarmReason = reader.readString();
    candidate.alarmAlternatives =
        reader.readList(
            _ -> new LinkExplanation.Alternative(reader.readString(), true, reader.readString()));
    candidate.sample = reader.readBoolean() ? LinkSample.readFrom(reader) : null;
    candidate.alarm = reader.readBoolean() ? OpenAlarm.readFrom(reader, version) : null;
    candidate.history.addAll(
        reader.readList(
            _ ->
                new WindowCounts(
                    reader.readLong(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readDouble())));
    candidate.causeHistory = new CauseHistory(priority, Codecs.readInts(reader));
    if (version > 2) {
      candidate.outages.readFrom(reader, version);
    }
    return candidate;
  }
}
