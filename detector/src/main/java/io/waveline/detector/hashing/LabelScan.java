package io.waveline.detector.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.HashQuery;
import io.waveline.detector.topology.TunnelFabric;
import io.waveline.fabric.Bundles;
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
import it.unimi.dsi.fastutil.longs.LongArrays;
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
  private final TunnelFabric tunnels;
  private final long salt;
  private final long hashLimit;
  private final BitSet opaqueSwitches = new BitSet();
  private final Long2ObjectOpenHashMap<Stratum> strata = new Long2ObjectOpenHashMap<>();
  private RoutingView routing;
  private int retainedCount;

  /** By row. */
  private long[] flowHashes = {};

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
    tunnels = TunnelFabric.of(topology);
    settings = context.settings();
    routing = context.routing();
    salt = context.startMs();
    hashLimit = Long.MAX_VALUE / query.labelStride();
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
    if (opaqueSwitches.isEmpty() && topology.getBundles().isEmpty()) {
      return;
    }
    flowHashes = LongArrays.grow(flowHashes, columns.size);
    GroupLabels.hashFlows(columns, salt, flowHashes);
    for (int row = findSampledRow(0, columns.size);
        row < columns.size;
        row = findSampledRow(row + 1, columns.size)) {
      if (exporters[row] != Topology.NONE
          && (columns.protocol[row] == TCP || columns.protocol[row] == UDP)) {
        addRecord(columns, row, exporters[row], exportTimesMs[row]);
      }
    }
  }

  private int findSampledRow(int firstRow, int endRow) {
    int row = firstRow;
    while (row < endRow && flowHashes[row] >>> 1 > hashLimit) {
      row++;
    }
    return row;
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

  private void addRecord(RecordColumns columns, int row, int exporter, long exportTimeMs) {
    long uncertaintyMs = settings.computeRouteUncertaintyMs();
    long toMs =
        Math.min(
            settings.getTracedToMs(exportTimeMs),
            (columns.endUs[row] + columns.timeResolutionUs[row]) / 1000 + uncertaintyMs);
    long fromMs = Math.min(toMs, columns.startUs[row] / 1000 - uncertaintyMs);
    addInterface(columns, row, exporter, 0, fromMs, toMs);
    addInterface(columns, row, exporter, 1, fromMs, toMs);
  }

  /**
   * Labels the selection of a next hop, and of a LAG's member. {@code direction} is 0 for an egress
   * interface and 1 for an ingress interface.
   */
  private void addInterface(
      RecordColumns columns, int row, int exporter, int direction, long fromMs, long toMs) {
    int ifindex = (direction == 0 ? columns.egressIfindex : columns.ingressIfindex)[row];
    Bundles lags = topology.getBundles();
    int outwardLeader = ifindex == 0 ? Topology.NONE : lags.findReportedLeader(exporter, ifindex);
    if (outwardLeader == Topology.NONE) {
      return;
    }
    int leader = lags.getLeader(outwardLeader ^ direction);
    int device = topology.getSourceDevice(leader);
    if (!opaqueSwitches.get(device) && lags.testBundled(leader) == 0) {
      return;
    }
    // The tracer hashes the ifindex of a cable, never that of a LAG.
    boolean hasIngressPort =
        direction == 0
            && topology.findIngressLink(exporter, columns.ingressIfindex[row]) != Topology.NONE;
    HashInput input = readInput(columns, row, hasIngressPort ? columns.ingressIfindex[row] : 0);
    if (tunnels.isTransitSwitch(device)
        || tunnels.findEndpoint(new IpAddress(input.destinationHigh(), input.destinationLow()))
            != Topology.NONE) {
      // Flows are traced by their inner header, which a model of the outer one would misroute.
      return;
    }
    if (opaqueSwitches.get(device) && !topology.isHostLink(leader >> 1)) {
      MemberSet members =
          routing.findMemberSet(
              device, new IpAddress(input.destinationHigh(), input.destinationLow()), fromMs, toMs);
      if (members != null) {
        addLabel(device, members, input, members.findRank(leader));
      }
    }
    int lag = lags.findBundle(leader);
    if (lag != Topology.NONE && !topology.isHost(device)) {
      MemberSet members = routing.getLagMembers(lag);
      addLabel(
          device,
          members,
          input,
          members.findRank(topology.findEgressLink(exporter, ifindex) ^ direction));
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
