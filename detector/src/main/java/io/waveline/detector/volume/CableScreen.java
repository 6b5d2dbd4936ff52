package io.waveline.detector.volume;

import static io.waveline.detector.volume.PortFlows.COLUMN_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Learns the usual sampled flows of all links, and selects those that lack some. */
final class CableScreen {
  /** In nats. A selected link has this evidence before its history begins. */
  static final double SELECTION_EVIDENCE = 6;

  private static final int WARM_UP_WINDOWS = 5;
  private static final int MAX_AGE = 1000;
  private static final int LINKS_PER_TASK = 1 << 14;

  /** Keeps the count of a large switch within the range of {@link UsualCounts}. */
  private static final float SWITCH_COUNT_UNIT = 16;

  /** A link's cumulative sums (CUSUM) are for the silence of either direction, and for outages. */
  private static final int SCORE_COUNT = 3;

  private static final int SCORE_UNITS_PER_NAT = 16;

  /** An agent holds a sample for up to a second. */
  private static final long MAX_SAMPLE_AGE_MS = 2000;

  private UsualCounts linkCounts = new UsualCounts(0);
  private UsualCounts switchCounts = new UsualCounts(0);
  private byte[] scores = {};
  private int age;

  /** The counts of one window. */
  final class Comparison {
    private final LinkFlows flows;
    private final WindowContext context;
    private final Topology topology;
    private final ControlLinks controls;

    /** By device: its exported flows over the usual ones, up to 1. */
    private final float[] exportFactors;

    private Comparison(LinkFlows flows, WindowContext context) {
      this.flows = flows;
      this.context = context;
      topology = context.topology();
      controls = ControlLinks.of(topology);
      exportFactors = new float[topology.getDeviceCount()];
      Arrays.fill(exportFactors, 1);
      for (int device = 0; device < topology.getSwitchCount(); device++) {
        exportFactors[device] =
            Math.min(
                1,
                (flows.getSwitchCount(device) + 1)
                    / (SWITCH_COUNT_UNIT * switchCounts.getCount(device) + 1));
      }
    }

    /** Returns the {@link CableHistory#usualCounts} of {@code link}. */
    float[] sumUsualCounts(int link) {
      float[] usualCounts = {
        linkCounts.getCount(2 * link), linkCounts.getCount(2 * link + 1), 0, 0
      };
      for (int control : controls.getControls(link)) {
        usualCounts[2] += linkCounts.getCount(control);
        usualCounts[3] += linkCounts.getCount(control ^ 1);
      }
      return usualCounts;
    }

    CableWindow createWindow(int link, float[] usualCounts) {
      return new CableWindow(
          createDirection(link, 0, usualCounts), createDirection(link, 1, usualCounts));
    }

    private DirectionWindow createDirection(int link, int direction, float[] usualCounts) {
      int directedLink = 2 * link + direction;
      int[] counts = new int[COLUMN_COUNT];
      int[] controlCounts = new int[COLUMN_COUNT];
      if (mayBeRerouted(directedLink)) {
        return new DirectionWindow(counts, controlCounts, 0, 0);
      }
      addCounts(directedLink, counts);
      float controlFactor = Float.MIN_NORMAL;
      for (int control : controls.getControls(link)) {
        addCounts(control ^ direction, controlCounts);
        controlFactor = Math.max(controlFactor, getExportFactor(control));
      }
      return new DirectionWindow(
          counts,
          controlCounts,
          usualCounts[direction] * Math.min(1, getExportFactor(directedLink) / controlFactor),
          usualCounts[2 + direction]);
    }

    private void addCounts(int directedLink, int[] sums) {
      for (int column = 0; column < COLUMN_COUNT; column++) {
        sums[column] += flows.getCount(directedLink, column);
      }
    }

    private float getExportFactor(int directedLink) {
      return Math.min(
          exportFactors[topology.getSourceDevice(directedLink)],
          exportFactors[topology.getTargetDevice(directedLink)]);
    }

    /** No route selects among the cables of a bundle. */
    private boolean mayBeRerouted(int directedLink) {
      RoutingView routing = context.routing();
      return !topology.isRedundantLink(directedLink >> 1)
          && (!routing.isRouted(directedLink)
              || routing.getForwarding()
                      .tables()[topology.getSourceDevice(directedLink)]
                      .lastChangeMs
                  >= context.startMs()
                      - MAX_SAMPLE_AGE_MS
                      - context.settings().computeRouteUncertaintyMs());
    }

    /** Updates the scores, and returns the links that reach {@link #SELECTION_EVIDENCE}. */
    IntStream selectLinks(Parallelism parallelism) {
      return age < WARM_UP_WINDOWS
          ? IntStream.empty()
          : parallelism
              .mapRanges(
                  topology.getLinkCount(),
                  LINKS_PER_TASK,
                  (first, end) -> IntStream.range(first, end).filter(this::updateScores).toArray())
              .stream()
              .flatMapToInt(IntStream::of);
    }

    private boolean updateScores(int link) {
      if (controls.getControls(link).length == 0) {
        return false;
      }
      CableWindow window = createWindow(link, sumUsualCounts(link));
      int offset = SCORE_COUNT * link;
      boolean isSelected =
          (scores[offset + 2] > 0 || window.hasLowSecond())
              && addScore(offset + 2, window.computeOutageEvidence());
      for (int direction = 0; direction < 2; direction++) {
        isSelected |=
            addScore(
                offset + direction,
                window
                    .getDirection(direction)
                    .computeShare()
                    .computeEvidence(CableWindow.SILENT_FACTOR));
      }
      return isSelected
          || (CableMonitor.isBundleMember(link, topology)
              && window.computeShare().computeEvidence(CableWindow.PARTIAL_FACTOR)
                  >= SELECTION_EVIDENCE);
    }

    /** Adds the window to the usual counts. Call it last. */
    void learnCounts() {
      for (int link = 0; link < linkCounts.size(); link++) {
        linkCounts.learnCount(link, flows.countFlows(link), age, age < WARM_UP_WINDOWS);
      }
      for (int device = 0; device < switchCounts.size(); device++) {
        switchCounts.learnCount(
            device, flows.getSwitchCount(device) / SWITCH_COUNT_UNIT, age, age < WARM_UP_WINDOWS);
      }
      age = Math.min(MAX_AGE, age + 1);
    }
  }

  Comparison compareWindow(LinkFlows flows, WindowContext context) {
    if (age == 0) {
      resizeTables(context.topology(), IntUnaryOperator.identity(), IntUnaryOperator.identity());
    }
    return new Comparison(flows, context);
  }

  double computeUsualShare(int directedLink, int[] controls) {
    double count = linkCounts.getCount(directedLink) + 1;
    return count
        / IntStream.of(controls).mapToDouble(linkCounts::getCount).reduce(count, Double::sum);
  }

  /** Returns whether the score has reached the limit, after which it begins anew. */
  private boolean addScore(int index, double evidence) {
    double score = Math.max(0, (double) scores[index] / SCORE_UNITS_PER_NAT + evidence);
    scores[index] =
        (byte) (score >= SELECTION_EVIDENCE ? 0 : Math.round(score * SCORE_UNITS_PER_NAT));
    return score >= SELECTION_EVIDENCE;
  }

  void changeTopology(TopologyChange change) {
    if (age > 0) {
      resizeTables(change.current(), change::mapDirectedLink, change::mapSwitch);
    }
  }

  private void resizeTables(
      Topology topology, IntUnaryOperator mapLink, IntUnaryOperator mapSwitch) {
    linkCounts = linkCounts.mapIndexes(topology.getDirectedLinkCount(), mapLink);
    switchCounts = switchCounts.mapIndexes(topology.getSwitchCount(), mapSwitch);
    scores = new byte[SCORE_COUNT * topology.getLinkCount()];
  }

  void writeTo(BinaryWriter writer) {
    linkCounts.writeTo(writer);
    switchCounts.writeTo(writer);
    writer.writeBytes(scores).writeVarLong(age);
  }

  void readState(BinaryReader reader) {
    linkCounts = UsualCounts.readFrom(reader);
    switchCounts = UsualCounts.readFrom(reader);
    scores = reader.readBytes();
    age = reader.readVarInt();
  }
}
