package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.rounds.UnknownLoad;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.InputProblem.Kind;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/** The switches that have recently had a significant {@link UnknownLoad}. */
final class UnknownLoads {
  /** A long flow has a record only once in an active timeout, and a record can be lost. */
  private static final int RETENTION_WINDOWS = 6;

  private static final Map<UnknownLoad, Kind> PROBLEM_KINDS =
      Map.of(
          UnknownLoad.UNDECODED_DATA, Kind.UNDECODED_DATA,
          UnknownLoad.UNDECODED_COUNTERS, Kind.UNDECODED_COUNTERS,
          UnknownLoad.UNKNOWN_SAMPLING, Kind.UNKNOWN_SAMPLING,
          UnknownLoad.MISSING_FLOW_KEYS, Kind.MISSING_FLOW_KEYS);

  /** By {@link UnknownLoad#getCounterIndex}. */
  private final Map<Integer, Integer> remainingWindows = new TreeMap<>();

  void learnWindow(CounterMap statistics, FabricLayout layout) {
    remainingWindows.replaceAll((_, count) -> count - 1);
    remainingWindows.values().removeIf(count -> count == 0);
    statistics.forEachCounter(
        Statistic.UNKNOWN_LOAD_BYTES,
        (index, bytes) -> {
          if (layout.isSignificantLoad(UnknownLoad.getDevice(index), (double) bytes)) {
            remainingWindows.put(index, RETENTION_WINDOWS);
          }
        });
  }

  /** Returns the switches that have exported content that is not interpreted. */
  BitSet findExporters() {
    return findSwitches(cause -> cause != UnknownLoad.LONG_FLOW);
  }

  /** Returns the racks at the ends of long flows of unknown size, and the switches above them. */
  BitSet findTransitSwitches(Topology topology) {
    BitSet switches = findSwitches(cause -> cause == UnknownLoad.LONG_FLOW);
    if (switches.isEmpty()) {
      return switches;
    }
    for (int device : FabricLayout.of(topology).getUpperSwitches()) {
      for (int port = 0; port < topology.getPortCount(device) && !switches.get(device); port++) {
        int neighbor = topology.getTargetDevice(topology.getEgressLink(device, port));
        switches.set(
            device,
            topology.getTier(neighbor) < topology.getTier(device) && switches.get(neighbor));
      }
    }
    return switches;
  }

  private BitSet findSwitches(Predicate<UnknownLoad> isSelected) {
    BitSet switches = new BitSet();
    remainingWindows.keySet().stream()
        .filter(index -> isSelected.test(UnknownLoad.getCause(index)))
        .forEach(index -> switches.set(UnknownLoad.getDevice(index)));
    return switches;
  }

  void addProblems(Topology topology, InputProblem.Collector problems) {
    for (int index : remainingWindows.keySet()) {
      Kind kind = PROBLEM_KINDS.get(UnknownLoad.getCause(index));
      if (kind != null) {
        problems.addSubject(kind, topology.getDeviceName(UnknownLoad.getDevice(index)), 0);
      }
    }
  }

  void addAll(UnknownLoads other, IntPredicate isSwitchIncluded) {
    other.remainingWindows.forEach(
        (index, count) -> {
          if (isSwitchIncluded.test(UnknownLoad.getDevice(index))) {
            remainingWindows.put(index, count);
          }
        });
  }

  void renumberSwitches(IntUnaryOperator mapping) {
    Map<Integer, Integer> previous = new TreeMap<>(remainingWindows);
    remainingWindows.clear();
    previous.forEach(
        (index, count) -> {
          int device = mapping.applyAsInt(UnknownLoad.getDevice(index));
          if (device >= 0) {
            remainingWindows.put(UnknownLoad.getCause(index).getCounterIndex(device), count);
          }
        });
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        remainingWindows.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeByte(entry.getValue()));
  }

  void readEntries(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      remainingWindows.put(reader.readVarInt(), reader.readByte());
    }
  }
}
