package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.sample.Interruption;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.Optional;

/** The latest interruptions of a host, which can be too far apart to be in one sample. */
public final class OutageHistory {
  /** Hosts pause for less time as a matter of course. */
  private static final long MIN_DURATION_MS = 1000;

  /** A shorter interval leaves both interruptions in the sample, or divides a single one. */
  private static final long MIN_INTERVAL_MS = 20_000;

  /** The time within which a fault must be named. */
  private static final long MAX_INTERVAL_MS = 120_000;

  /** The records of an interruption arrive for about this long after its end. */
  private static final long EXPORT_DELAY_MS = 30_000;

  /** With a higher share of stalled flows between two interruptions, the host did not recover. */
  private static final double MAX_STALLED_SHARE = 0.2;

  /** The start of the first interruption of a series, and the end of the latest. */
  private long fromMs;

  private long toMs;
  private int outageCount;

  /** Whether the link has had a window without slow flows since the latest interruption. */
  private boolean hasRecovered;

  /** The latest start of a flow that was sampled before the link recovered. */
  private long lastSampledMs;

  void addQuietWindow() {
    hasRecovered = true;
  }

  /** Takes in the sample of a window in which the link certainly has slow flows. */
  void addSample(List<LinkFlow> flows) {
    // The sample can still have slow flows from before the recovery, which are no new interruption.
    long minStartMs =
        hasRecovered ? Math.max(lastSampledMs, toMs + MIN_INTERVAL_MS) : toMs - MIN_DURATION_MS;
    Interruption.findLongest(flows.stream().filter(flow -> flow.startMs() >= minStartMs).toList())
        .filter(outage -> outage.toMs() - outage.fromMs() >= MIN_DURATION_MS)
        .ifPresent(outage -> addOutage(outage, flows));
    if (!hasRecovered) {
      lastSampledMs = flows.stream().mapToLong(LinkFlow::startMs).reduce(lastSampledMs, Math::max);
    }
  }

  private void addOutage(Interruption outage, List<LinkFlow> flows) {
    if (outage.fromMs() - toMs > MAX_INTERVAL_MS
        || (hasRecovered && hasSteadyStalls(flows, outage.fromMs()))) {
      fromMs = outage.fromMs();
      outageCount = 1;
    } else if (hasRecovered) {
      outageCount++;
    }
    toMs = Math.max(toMs, outage.toMs());
    hasRecovered = false;
  }

  /** A closed port or a scan stalls flows all the time, and by chance several in a row. */
  private boolean hasSteadyStalls(List<LinkFlow> flows, long nextOutageMs) {
    List<LinkFlow> between =
        flows.stream()
            .filter(
                flow ->
                    flow.startMs() > toMs + MIN_INTERVAL_MS / 2
                        && flow.startMs() < nextOutageMs - MIN_DURATION_MS)
            .filter(flow -> !Stalls.isContinued(flow))
            .toList();
    return (double) between.stream().filter(Stalls::isStalled).count()
        > 1
            + MAX_STALLED_SHARE
                * between.stream().mapToDouble(LinkFlow::getSampleWeight).reduce(0, Double::sum);
  }

  /** Returns whether the host has stopped repeatedly, and the next time may still come. */
  public boolean isRecurring(long nowMs) {
    return outageCount > 1 && isRecent(nowMs);
  }

  /** Returns whether a further interruption would continue the series. */
  boolean isRecent(long nowMs) {
    return nowMs - toMs <= MAX_INTERVAL_MS + EXPORT_DELAY_MS;
  }

  /** Returns the advisory's conclusion if a repeated interruption has just been exported. */
  public Optional<Conclusion> createConclusion(long nowMs) {
    return outageCount > 1 && nowMs - toMs <= EXPORT_DELAY_MS
        ? Optional.of(
            new Conclusion(
                Conclusion.Kind.HOST_OR_LINK,
                Symptom.FLAPPING,
                fromMs,
                Topology.NONE,
                "could be a host that pauses: its flows have stopped %d times in %d s"
                    .formatted(outageCount, (toMs - fromMs) / 1000)))
        : Optional.empty();
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(fromMs)
        .writeVarLong(toMs)
        .writeVarLong(outageCount)
        .writeBoolean(hasRecovered)
        .writeVarLong(lastSampledMs);
  }

  void readFrom(BinaryReader reader, int version) {
    fromMs = reader.readVarLong();
    toMs = reader.readVarLong();
    outageCount = reader.readVarInt();
    hasRecovered = reader.readBoolean();
    lastSampledMs = version > 3 ? reader.readVarLong() : 0;
  }
}
