package io.waveline.detector.inference;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.sample.LinkSample;
import io.waveline.detector.lifecycle.OpenAlarm;
import io.waveline.detector.localization.LocationEvidence;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.LinkExplanation.WindowCounts;
import io.waveline.window.verdict.Rounding;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the checkpoint remembers about a link on the watchlist. */
public final class Candidate {
  private static final int MAX_HISTORY_LENGTH = 24;
  private static final int MAX_SLOW_FLOW_COUNT = 128;

  /** Changes only with the topology. */
  public int link;

  /** The cumulative sum of each of the {@link Hypotheses}, given the stronger causes. */
  final float[] scores = new float[Hypotheses.COUNT];

  /** The decayed evidence for this link alone, which orders the causes. */
  public float priority;

  /** Whether the link explained slow flows in the latest window that no stronger cause did. */
  public boolean isCause;

  public final LocationEvidence location = new LocationEvidence();

  public final OutageHistory outages = new OutageHistory();
  Episode episode = new Episode();

  /** Consecutive windows without evidence for a fault. */
  public int quietWindowCount;

  /**
   * Whether switches report lost packets or a lower speed on the link. It is set anew in each
   * window.
   */
  public boolean hasSwitchEvidence;

  /** Whether the link is sampled for a {@link HostAudit}. It is set anew in each window. */
  boolean isAudited;

  /** Whether the link is leaving its baseline, so that peer groups must not learn its outliers. */
  boolean isChanging;

  /** The windows in which the link's baseline was not updated. */
  int frozenWindowCount;

  /** Whether congestion was the best explanation in the latest window with slow flows. */
  boolean isCongested;

  /** The highest utilization of the present congestion. */
  float peakUtilization;

  /**
   * The end of the latest window with the load that filled the link, or {@link Episode#NO_TIME}.
   */
  long lastLoadedMs = Episode.NO_TIME;

  /** The flows from which the cause is attributed, while the link has a score. */
  @Nullable LinkSample sample;

  /** While the link has an alarm: what was seen, and the causes that were ruled out. */
  String alarmReason = "";

  List<LinkExplanation.Alternative> alarmAlternatives = List.of();

  public @Nullable OpenAlarm alarm;

  public final List<WindowCounts> history = new ArrayList<>();

  /** The hashes of the latest long slow flows, whose further slices are no new evidence. */
  public final IntLinkedOpenHashSet longSlowFlows = new IntLinkedOpenHashSet(4);

  Candidate(int link) {
    this.link = link;
  }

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

  public double getScore() {
    return scores[findBestHypothesis()];
  }

  public int getPattern() {
    return Hypotheses.getPattern(findBestHypothesis());
  }

  /** Returns the consecutive windows with neither slow flows nor evidence from switches. */
  public int countQuietWindows() {
    return hasSwitchEvidence ? 0 : quietWindowCount;
  }

  public boolean isCongested() {
    return isCongested;
  }

  /** Returns whether the link is congested by a load that its records show. */
  boolean isFull() {
    return isCongested && peakUtilization >= Incasts.FLOOD_UTILIZATION;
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
    episode.siblings.changeTopology(link, change);
    link = change.mapLink(link);
  }

  /** Call this when the link has recovered: its next change gets its own time to be learned. */
  public void resetFrozenWindowCount() {
    frozenWindowCount = 0;
  }

  void beginEpisode() {
    episode = new Episode();
    location.clearSums();
  }

  /**
   * Returns the sums of {@link #history}: the latest two minutes, or less since the link's
   * selection.
   */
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

  public void addLongSlowFlow(int flowHash) {
    longSlowFlows.addAndMoveToLast(flowHash);
    if (longSlowFlows.size() > MAX_SLOW_FLOW_COUNT) {
      longSlowFlows.removeFirstInt();
    }
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(link)
        .writeFloat(priority)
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
    Codecs.writeInts(writer, longSlowFlows.toIntArray());
    outages.writeTo(writer);
  }

  static Candidate readFrom(BinaryReader reader, int version) {
    Candidate candidate = new Candidate(reader.readVarInt());
    candidate.priority = reader.readFloat();
    candidate.isCause = reader.readBoolean();
    candidate.isChanging = reader.readBoolean();
    candidate.quietWindowCount = reader.readVarInt();
    candidate.frozenWindowCount = reader.readVarInt();
    Codecs.readFloats(reader, candidate.scores);
    candidate.episode = Episode.readFrom(reader, version);
    candidate.location.readFrom(reader);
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
    Arrays.stream(Codecs.readInts(reader)).forEach(candidate::addLongSlowFlow);
    if (version > 2) {
      candidate.outages.readFrom(reader, version);
    }
    return candidate;
  }
}
