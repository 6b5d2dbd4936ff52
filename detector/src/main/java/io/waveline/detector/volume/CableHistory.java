package io.waveline.detector.volume;

import static io.waveline.detector.volume.CableWindow.OUTAGE_SHARE;
import static io.waveline.detector.volume.CableWindow.PARTIAL_FACTOR;
import static io.waveline.detector.volume.CableWindow.SILENT_FACTOR;
import static io.waveline.detector.volume.PortFlows.SECOND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.FastLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Up to two minutes of a link that lacks sampled flows, and its usual counts from before. */
final class CableHistory {
  private static final int MAX_WINDOW_COUNT = 24;
  private static final int MIN_SILENT_WINDOW_COUNT = 3;
  private static final int RECENT_WINDOW_COUNT = 6;

  /**
   * The controls of a link that was taken out of service gain all of its flows, and otherwise none.
   */
  private static final double MIN_MOVED_SHARE = 0.4;

  // In nats.
  private static final double MIN_EVIDENCE = 3;
  private static final double MIN_ATTEMPT_EVIDENCE = 10;

  /**
   * All windows may have the same persistent connections, so one must show a partial deficit alone.
   */
  static final double MIN_PARTIAL_WINDOW_EVIDENCE = 3;

  /** Fewer connections than this in a window can end, or pause, together by chance. */
  private static final double MIN_SILENT_FLOW_COUNT = 4;

  private static final double MIN_PROVEN_FLOW_COUNT = 20;
  private static final int MIN_OUTAGE_COUNT = 3;
  private static final int MIN_PROVEN_OUTAGE_COUNT = 5;

  /** The probability that an outage ends after a second. */
  private static final double OUTAGE_END_RATE = 0.5;

  private static final double MIN_OUTAGE_PROBABILITY = 0.8;

  /** The flows of a window in directions 0 and 1, and then those of their controls. */
  final float[] usualCounts;

  /** From the latest. */
  private final List<CableWindow> windows = new ArrayList<>();

  /** Whether the link's flows have moved to other links. Only attempts can then show a fault. */
  boolean isMoved;

  /** Whether the routes were found to use the link during its present silence. */
  boolean isRouteChecked;

  boolean isNamed;

  CableHistory(float[] usualCounts) {
    this.usualCounts = usualCounts;
  }

  void addWindow(CableWindow window) {
    windows.addFirst(window);
    if (windows.size() > MAX_WINDOW_COUNT) {
      windows.removeLast();
    }
  }

  /** From then on only attempts can show a fault, since the link may have been shut down. */
  void clearWindows() {
    windows.clear();
    isMoved = true;
  }

  long getDurationMs() {
    return 1000L * SECOND_COUNT * windows.size();
  }

  boolean isNew() {
    return windows.size() <= RECENT_WINDOW_COUNT;
  }

  /** Returns whether the latest windows refute a silence of either direction. */
  boolean hasRecentFlows() {
    FlowShare share =
        sumShares(Math.min(windows.size(), RECENT_WINDOW_COUNT), CableWindow::computeShare);
    return share.computeEvidence(SILENT_FACTOR) < -MIN_ATTEMPT_EVIDENCE;
  }

  /** Returns the deficit that lasts until the latest window, or until a recent outage. */
  Optional<FlowDeficit> findDeficit(boolean isBundleMember) {
    Optional<FlowDeficit> outages = findOutages();
    return outages
        .filter(deficit -> deficit.kind() == FlowDeficit.Kind.FLAPPING)
        .or(
            () ->
                IntStream.range(0, 2)
                    .mapToObj(this::findSilence)
                    .flatMap(Optional::stream)
                    .max(
                        Comparator.comparing(FlowDeficit::isProven)
                            .thenComparingDouble(FlowDeficit::evidence)))
        .or(() -> isBundleMember ? findPartialDeficit() : Optional.empty())
        .or(() -> outages);
  }

  /** Returns whether the controls have gained the flows that {@code deficit} lacks. */
  boolean hasMovedFlows(FlowDeficit deficit) {
    double gain = 0;
    for (CableWindow window : windows.subList(0, deficit.seconds().length() / SECOND_COUNT)) {
      for (int direction = 0; direction < 2; direction++) {
        DirectionWindow counts = window.getDirection(direction);
        if (deficit.kind() == FlowDeficit.Kind.PARTIAL || direction == deficit.direction()) {
          gain +=
              counts.countControlFlows()
                  - counts.usualControlCount()
                  - MIN_MOVED_SHARE * (usualCounts[direction] - counts.computeShare().count());
        }
      }
    }
    return gain > 0;
  }

  private Optional<FlowDeficit> findSilence(int direction) {
    Function<CableWindow, FlowShare> selector =
        window -> window.getDirection(direction).computeShare();
    int windowCount = findBestSpan(selector, SILENT_FACTOR);
    FlowShare share = sumShares(windowCount, selector);
    if (windowCount < MIN_SILENT_WINDOW_COUNT
        || usualCounts[direction] < MIN_SILENT_FLOW_COUNT
        || share.computeEvidence(SILENT_FACTOR) < MIN_EVIDENCE) {
      return Optional.empty();
    }
    return Optional.of(
        new FlowDeficit(
            FlowDeficit.Kind.SILENCE,
            direction,
            share.computeEvidence(SILENT_FACTOR),
            listSeconds(windowCount),
            share,
            hasAttempts(direction, windowCount)));
  }

  /**
   * A link that gets less traffic loses its attempts with its other flows, but a blackhole keeps
   * them. Silence alone proves nothing, even in one direction of a bundle member: with correlated
   * hashes, a distant route change can remove all flows of one member.
   */
  private boolean hasAttempts(int direction, int windowCount) {
    double attemptCount = 0;
    double flowCount = 0;
    double controlAttemptCount = 1;
    double controlFlowCount = 1;
    int attemptWindowCount = 0;
    // The oldest window can have flows from before the onset.
    for (CableWindow window : windows.subList(0, windowCount - 1)) {
      DirectionWindow counts = window.getDirection(direction);
      attemptCount += counts.getAttemptCount();
      attemptWindowCount += Math.min(1, counts.getAttemptCount());
      flowCount += counts.computeShare().count();
      controlAttemptCount += counts.getControlAttemptCount();
      controlFlowCount += counts.countControlFlows();
    }
    // Scaled so that the link's attempts are the usual ones, which predict its flows.
    FlowShare share =
        new FlowShare(
            flowCount,
            attemptCount,
            controlFlowCount * attemptCount / controlAttemptCount,
            attemptCount);
    return attemptWindowCount >= MIN_SILENT_WINDOW_COUNT
        && share.computeEvidence(Math.min(SILENT_FACTOR, share.estimateFactor()))
            >= MIN_ATTEMPT_EVIDENCE;
  }

  private Optional<FlowDeficit> findPartialDeficit() {
    int windowCount = findBestSpan(CableWindow::computeShare, PARTIAL_FACTOR);
    FlowShare share = sumShares(windowCount, CableWindow::computeShare);
    double evidence = share.computeEvidence(Math.min(1, share.estimateFactor()));
    boolean isSteady =
        windows.stream()
            .limit(RECENT_WINDOW_COUNT)
            .allMatch(
                window -> window.computeShare().computeEvidence(PARTIAL_FACTOR) > -MIN_EVIDENCE);
    return (isSteady
            && windowCount >= RECENT_WINDOW_COUNT
            && evidence >= MIN_PARTIAL_WINDOW_EVIDENCE * windowCount)
        ? Optional.of(
            new FlowDeficit(
                FlowDeficit.Kind.PARTIAL, 0, evidence, listSeconds(windowCount), share, false))
        : Optional.empty();
  }

  /**
   * Compares a hidden Markov chain of outages with a constant share, by the forward algorithm. That
   * share is the history's own, so a lasting deficit gives no evidence.
   */
  private Optional<FlowDeficit> findOutages() {
    double meanFactor =
        Math.min(1, sumShares(windows.size(), CableWindow::computeShare).estimateFactor());
    double startRate = OUTAGE_END_RATE * OUTAGE_SHARE / (1 - OUTAGE_SHARE);
    double probability = OUTAGE_SHARE;
    double evidence = 0;
    double outageEvidence = 0;
    double maxOutageEvidence = 0;
    int outageCount = 0;
    boolean isInOutage = false;
    BitSet seconds = new BitSet();
    FlowShare[] shares = {FlowShare.ZERO, FlowShare.ZERO};
    for (int age = windows.size() * SECOND_COUNT - 1; age >= 0; age--) {
      CableWindow window = windows.get(age / SECOND_COUNT);
      int second = SECOND_COUNT - 1 - age % SECOND_COUNT;
      double prior = probability * (1 - OUTAGE_END_RATE) + (1 - probability) * startRate;
      double joint = prior * window.computeOutageOdds(second, meanFactor);
      probability = joint / (joint + 1 - prior);
      double gain = FastLog.log(joint + 1 - prior);
      evidence = Math.max(0, evidence + gain);
      if (probability >= MIN_OUTAGE_PROBABILITY) {
        outageCount += isInOutage ? 0 : 1;
        outageEvidence = gain + (isInOutage ? outageEvidence : 0);
        maxOutageEvidence = Math.max(maxOutageEvidence, outageEvidence);
        isInOutage = true;
        seconds.set(age);
        Arrays.setAll(
            shares,
            direction ->
                shares[direction].addCounts(window.getDirection(direction).computeShare(second)));
      } else if (window.computeShare(second).computeEvidence(SILENT_FACTOR) < -MIN_EVIDENCE
          && probability < OUTAGE_SHARE) {
        isInOutage = false;
      }
    }
    if (evidence < MIN_EVIDENCE || seconds.get(0, RECENT_WINDOW_COUNT * SECOND_COUNT).isEmpty()) {
      return Optional.empty();
    }
    // One outage may be a drain, and a route change moves the flows of one direction.
    boolean isProven =
        outageCount >= MIN_PROVEN_OUTAGE_COUNT
            && usualCounts[0] + usualCounts[1] >= MIN_PROVEN_FLOW_COUNT
            && Stream.of(shares)
                .allMatch(
                    share ->
                        share.computeEvidence(Math.min(0.4, share.estimateFactor()))
                            >= MIN_ATTEMPT_EVIDENCE);
    boolean isFlapping =
        outageCount >= MIN_OUTAGE_COUNT && evidence - maxOutageEvidence >= MIN_EVIDENCE;
    return Optional.of(
        new FlowDeficit(
            isFlapping ? FlowDeficit.Kind.FLAPPING : FlowDeficit.Kind.OUTAGES,
            shares[0].estimateFactor() < shares[1].estimateFactor() ? 0 : 1,
            evidence - maxOutageEvidence,
            seconds,
            shares[0].addCounts(shares[1]),
            isProven));
  }

  /** Returns the number of latest windows that gives the most evidence for {@code factor}. */
  private int findBestSpan(Function<CableWindow, FlowShare> selector, double factor) {
    int bestCount = 0;
    double bestEvidence = 0;
    double evidence = 0;
    for (int age = 0; age < windows.size() && evidence > -MIN_EVIDENCE; age++) {
      evidence += selector.apply(windows.get(age)).computeEvidence(factor);
      if (evidence > bestEvidence) {
        bestEvidence = evidence;
        bestCount = age + 1;
      }
    }
    return bestCount;
  }

  private FlowShare sumShares(int windowCount, Function<CableWindow, FlowShare> selector) {
    return windows.stream()
        .limit(windowCount)
        .map(selector)
        .reduce(FlowShare.ZERO, FlowShare::addCounts);
  }

  private static BitSet listSeconds(int windowCount) {
    BitSet seconds = new BitSet();
    seconds.set(0, windowCount * SECOND_COUNT);
    return seconds;
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer, usualCounts);
    writer
        .writeList(windows, CableWindow::writeTo)
        .writeBoolean(isMoved)
        .writeBoolean(isRouteChecked)
        .writeBoolean(isNamed);
  }

  static CableHistory readFrom(BinaryReader reader) {
    CableHistory history = new CableHistory(new float[4]);
    Codecs.readFloats(reader, history.usualCounts);
    history.windows.addAll(reader.readList(CableWindow::readFrom));
    history.isMoved = reader.readBoolean();
    history.isRouteChecked = reader.readBoolean();
    history.isNamed = reader.readBoolean();
    return history;
  }
}
