package io.waveline.detector.candidate;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.localization.Cells;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.policy.Hysteresis;
import io.waveline.detector.policy.PolicyState;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.FastLog;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A candidate's counts since its evidence began, by channel and severity band. */
public final class Episode {

  /** The kinds of counts. */
  static final int EXPOSURE = 0;

  static final int OUTLIERS = 1;
  static final int EXPECTED = 2;

  /** Outliers above the expected count that no stronger cause explains. */
  static final int EXCESS = 3;

  /** The exposure after thinning and division by the dispersion, which sets the significance. */
  static final int EFFECTIVE_EXPOSURE = 4;

  /** The slow flows that the link explains: all, and those at half of their peers' median. */
  static final int SLOW = 5;

  static final int HALVED = SLOW + 1;

  private static final int KIND_COUNT = HALVED + 1;

  /** All counts are halved after this many windows, so that old evidence fades. */
  private static final int HALVING_WINDOWS = 24;

  /** The weight of a window in {@link #coverage}, which outlives a gap by at most four windows. */
  private static final double COVERAGE_RATE = 1.0 / 3;

  public static final long NO_TIME = 0;

  final HostPairs hostPairs = new HostPairs();

  final SiblingEvidence siblings = new SiblingEvidence();
  final BlockedPaths blockedPaths = new BlockedPaths();
  int windowCount;

  /** Whether the fabric's traffic was far from its baseline in any of the windows. */
  boolean hasShiftedTraffic;

  /** A time at which the link was already impaired. */
  long onsetMs = NO_TIME;

  /** Whether a slowdown with the score for an alarm has returned after a pause. */
  boolean isRecurring;

  Hysteresis hysteresis = Hysteresis.NONE;

  PolicyState policyState = PolicyState.INITIAL;

  @Nullable EstablishedCause establishedCause;

  /** The start of the latest window that lacked records which could show the link's load. */
  long lastUncoveredMs = NO_TIME;

  /** The impaired time slots, as indexes since the epoch; only the latest are kept. */
  final LongAVLTreeSet impairedSlots = new LongAVLTreeSet();

  /** The recent mean of {@link LocalCoverage#getSubtreeCoverage}. */
  float coverage = 1;

  /** In nats, that the switch below a sole uplink forwards the flows between its downlinks. */
  float forwardingEvidence;

  /** By direction. */
  final List<LoadSums> loads = List.of(new LoadSums(), new LoadSums());

  private final float[] counts = new float[KIND_COUNT * Cells.COUNT];

  public int getWindowCount() {
    return windowCount;
  }

  public long getOnsetMs() {
    return onsetMs;
  }

  public long getLastUncoveredMs() {
    return lastUncoveredMs;
  }

  public boolean hasShiftedTraffic() {
    return hasShiftedTraffic;
  }

  public boolean isRecurring() {
    return isRecurring;
  }

  public float getCoverage() {
    return coverage;
  }

  public float getForwardingEvidence() {
    return forwardingEvidence;
  }

  public Hysteresis getHysteresis() {
    return hysteresis;
  }

  public PolicyState getPolicyState() {
    return policyState;
  }

  public Optional<EstablishedCause> findEstablishedCause() {
    return Optional.ofNullable(establishedCause);
  }

  public HostPairs getHostPairs() {
    return hostPairs;
  }

  public SiblingEvidence getSiblings() {
    return siblings;
  }

  public BlockedPaths getBlockedPaths() {
    return blockedPaths;
  }

  public LoadSums getLoad(int direction) {
    return loads.get(direction);
  }

  /** Returns the time that the slow flows cover, up to the limit of the slots that are kept. */
  public long getImpairedMs() {
    return impairedSlots.size() * Timing.SLOT_MS;
  }

  /** Returns the end of the latest impaired time slot, or {@link #NO_TIME}. */
  public long getImpairedUntilMs() {
    return impairedSlots.isEmpty() ? NO_TIME : (impairedSlots.lastLong() + 1) * Timing.SLOT_MS;
  }

  void beginWindow() {
    if (++windowCount % HALVING_WINDOWS == 0) {
      for (int index = 0; index < counts.length; index++) {
        counts[index] /= 2;
      }
      hostPairs.halveCounts();
      siblings.halveSums();
      forwardingEvidence /= 2;
    }
  }

  /** Call this once after {@link #beginWindow}. */
  void addCoverage(double windowCoverage) {
    coverage += (float) (Math.max(COVERAGE_RATE, 1.0 / windowCount) * (windowCoverage - coverage));
  }

  void addCount(int kind, int channel, int band, double increment) {
    counts[kind * Cells.COUNT + Cells.getCell(channel, band)] += (float) increment;
  }

  double getCount(int kind, int channel, int band) {
    return counts[kind * Cells.COUNT + Cells.getCell(channel, band)];
  }

  double sumCounts(int kind, int pattern, int band) {
    double sum = 0;
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      sum += Hypotheses.getChannelWeight(pattern, channel) * getCount(kind, channel, band);
    }
    return sum;
  }

  /** Returns a count per exposed flow. */
  double getRate(int kind, int pattern, int band) {
    return sumCounts(kind, pattern, band) / Math.max(1e-6, sumCounts(EXPOSURE, pattern, band));
  }

  /**
   * Returns the evidence in nats for {@code excess} outliers on top of {@code expected} in a band.
   */
  public double computeEvidence(int pattern, int band, double excess, double expected) {
    return getRate(EFFECTIVE_EXPOSURE, pattern, band)
        * FastLog.computeExcessEvidence(expected + excess, expected);
  }

  /** Returns the band in which the unexplained excess is most significant. */
  int findStrongestBand(int pattern) {
    int strongest = 0;
    double maxEvidence = -1;
    for (int band = 0; band < BAND_COUNT; band++) {
      double evidence =
          computeEvidence(
              pattern, band, sumCounts(EXCESS, pattern, band), sumCounts(EXPECTED, pattern, band));
      if (evidence > maxEvidence) {
        maxEvidence = evidence;
        strongest = band;
      }
    }
    return strongest;
  }

  void writeTo(BinaryWriter writer) {
    hostPairs.writeTo(writer);
    siblings.writeTo(writer);
    writer
        .writeBoolean(hasShiftedTraffic)
        .writeVarLong(windowCount)
        .writeLong(onsetMs)
        .writeVarLong(lastUncoveredMs)
        .writeBoolean(isRecurring)
        .writeVarLong(hysteresis.count())
        .writeBoolean(hysteresis.hasBetterFit())
        .writeFloat(coverage)
        .writeList(impairedSlots, (slot, _) -> writer.writeVarLong(slot));
    loads.forEach(load -> Codecs.writeFloats(writer, load.sums));

    Codecs.writeFloats(writer, counts);
    policyState.writeTo(writer);
    writer.writeBoolean(establishedCause != null);
    if (establishedCause != null) {
      establishedCause.writeTo(writer);
    }
    writer.writeFloat(forwardingEvidence);
    blockedPaths.writeTo(writer);
  }

  static Episode readFrom(BinaryReader reader, int version) {
    Episode episode = new Episode();
    episode.hostPairs.addFrom(reader);
    episode.siblings.addFrom(reader);
    episode.hasShiftedTraffic = reader.readBoolean();
    episode.windowCount = reader.readVarInt();
    episode.onsetMs = reader.readLong();
    episode.lastUncoveredMs = reader.readVarLong();
    episode.isRecurring = reader.readBoolean();
    episode.hysteresis = new Hysteresis(reader.readVarInt(), reader.readBoolean());
    // Version 1 has the sum over the windows.
    episode.coverage = reader.readFloat() / (version == 1 ? Math.max(1, episode.windowCount) : 1);
    episode.impairedSlots.addAll(reader.readList(BinaryReader::readVarLong));
    episode.loads.forEach(load -> Codecs.readFloats(reader, load.sums));

    Codecs.readFloats(reader, episode.counts);
    if (version == 2 && reader.readBoolean()) {
      // The factor of a slow host, which is fitted again.
      Impairment.readFrom(reader);
    }
    if (version > 4) {
      episode.policyState = PolicyState.readFrom(reader, version);
    }
    if (version > 6) {
      episode.establishedCause = reader.readBoolean() ? EstablishedCause.readFrom(reader) : null;
    }
    episode.forwardingEvidence = version > 10 ? reader.readFloat() : 0;
    if (version > 12) {
      episode.blockedPaths.addFrom(reader);
    }
    return episode;
  }
}
