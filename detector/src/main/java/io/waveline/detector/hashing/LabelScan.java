package io.waveline.detector.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.HashQuery;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.MemberSet;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.hashfitting.Label;
import io.waveline.fabric.hashing.GroupKeys;
import io.waveline.fabric.hashing.GroupModel;
import io.waveline.flow.RecordColumns;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * Compares the interfaces in a worker's records with the learned hashes. An egress interface labels
 * the exporter's selection, and an ingress interface that of the previous switch.
 */
public final class LabelScan {
  /** The localizer requests no label of a window that has more, so a worker keeps no more. */
  static final int MAX_RETAINED_COUNT = 1 << 22;

  /** Confirmed labels are retained only below this priority. */
  static final int CONFIRMED_PRIORITY_LIMIT = LabelRequest.PRIORITY_RANGE / 4;

  /** A larger group would need more labels than a summary may have for it. */
  private static final int MAX_MEMBER_COUNT = 256;

  private static final int TCP = 6;
  private static final int UDP = 17;

  private final Topology topology;
  private final AnalysisSettings settings;
  private final HashQuery query;
  private final long salt;
  private final BitSet opaqueSwitches = new BitSet();
  private final Long2ObjectOpenHashMap<Stratum> strata = new Long2ObjectOpenHashMap<>();
  private RoutingView routing;
  private int retainedCount;

  private static final class Stratum {
    final MemberSet members;
    final BinaryWriter labels = new BinaryWriter(64);
    int labelCount;

    Stratum(MemberSet members) {
      this.members = members;
    }
  }

  public LabelScan(WindowContext context, HashQuery query) {
    this.query = query;
    topology = context.topology();
    settings = context.settings();
    routing = context.routing();
    salt = context.startMs();
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      opaqueSwitches.set(device, topology.getDevice(device).ecmpHash() == EcmpHash.OPAQUE);
    }
  }

  /** Continues with a view of the same routes that ends later. */
  public void extendRoutes(RoutingView newRouting) {
    routing = newRouting;
  }

  /** {@code exporters} and {@code exportTimesMs} are indexed by row. */
  public void addRecords(RecordColumns columns, int[] exporters, long[] exportTimesMs) {
    long hashLimit = Long.MAX_VALUE / query.labelStride();
    for (int row = 0; row < columns.size && !opaqueSwitches.isEmpty(); row++) {
      int exporter = exporters[row];
      if (exporter != Topology.NONE
          && (columns.protocol[row] == TCP || columns.protocol[row] == UDP)
          && GroupLabels.hashFlow(readInput(columns, row, 0), salt) >>> 1 <= hashLimit) {
        int ingressIfindex = columns.ingressIfindex[row];
        if (columns.egressIfindex[row] != 0) {
          addReport(
              topology.findEgressLink(exporter, columns.egressIfindex[row]),
              ingressIfindex,
              columns,
              row,
              exportTimesMs[row]);
        }
        if (ingressIfindex != 0) {
          addReport(
              topology.findIngressLink(exporter, ingressIfindex),
              0,
              columns,
              row,
              exportTimesMs[row]);
        }
      }
    }
  }

  /** Adds the number of labels of each stratum to {@code statistics}. */
  public void addStatistics(CounterMap statistics) {
    strata.forEach((key, stratum) -> statistics.add(key, stratum.labelCount));
  }

  public LabelSample collectLabels(LabelRequest request) {
    LabelSample sample = new LabelSample();
    request
        .priorityLimits()
        .forEachCounter(
            (key, priorityLimit) -> {
              Stratum stratum = strata.get(key);
              if (stratum == null) {
                return;
              }
              BinaryReader reader =
                  new BinaryReader(stratum.labels.getBuffer(), 0, stratum.labels.size());
              while (reader.getRemaining() > 0) {
                Label label = Label.readFrom(reader);
                if (LabelRequest.getPriority(GroupLabels.hashFlow(label.input(), salt))
                    < priorityLimit) {
                  sample.addLabel(key, stratum.members, label);
                }
              }
            });
    return sample;
  }

  /** Adds a label if the switch had to select {@code directedLink} from one unchanged group. */
  private void addReport(
      int directedLink, int ingressIfindex, RecordColumns columns, int row, long exportTimeMs) {
    if (directedLink < 2 * topology.getHostLinkCount()) {
      return;
    }
    int device = topology.getSourceDevice(directedLink);
    if (!opaqueSwitches.get(device)) {
      return;
    }
    long uncertaintyMs = settings.computeRouteUncertaintyMs();
    long toMs =
        Math.min(
            settings.getTracedToMs(exportTimeMs),
            (columns.endUs[row] + columns.timeResolutionUs[row]) / 1000 + uncertaintyMs);
    long fromMs = Math.min(toMs, columns.startUs[row] / 1000 - uncertaintyMs);
    MemberSet members =
        routing.findMemberSet(
            device,
            new IpAddress(columns.destinationHigh[row], columns.destinationLow[row]),
            fromMs,
            toMs);
    if (members != null) {
      addLabel(
          device, members, readInput(columns, row, ingressIfindex), members.findRank(directedLink));
    }
  }

  private void addLabel(int device, MemberSet members, HashInput input, int rank) {
    if (rank < 0 || members.size() > MAX_MEMBER_COUNT) {
      return;
    }
    long groupKey = GroupKeys.createKey(device, members, input);
    GroupModel model = query.hashes().findModel(groupKey);
    if (model != null && !model.selector().canHash(input)) {
      return;
    }
    int predictedRank = model == null ? GroupModel.UNKNOWN : model.predictRank(input);
    Outcome outcome =
        predictedRank == rank
            ? Outcome.CONFIRMED
            : predictedRank == GroupModel.UNKNOWN ? Outcome.UNPREDICTED : Outcome.CONTRADICTED;
    Stratum stratum =
        strata.computeIfAbsent(outcome.getStratum(groupKey), _ -> new Stratum(members));
    stratum.labelCount++;
    if (retainedCount < MAX_RETAINED_COUNT
        && (outcome != Outcome.CONFIRMED
            || LabelRequest.getPriority(GroupLabels.hashFlow(input, salt))
                < CONFIRMED_PRIORITY_LIMIT)) {
      retainedCount++;
      new Label(input, rank).writeTo(stratum.labels);
    }
  }

  private static HashInput readInput(RecordColumns columns, int row, int ingressIfindex) {
    return new HashInput(
        columns.sourceHigh[row],
        columns.sourceLow[row],
        columns.destinationHigh[row],
        columns.destinationLow[row],
        Ecmp.packPorts(columns.sourcePort[row], columns.destinationPort[row]),
        columns.protocol[row],
        ingressIfindex);
  }
}
