package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.doubles.Double2IntOpenHashMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The speeds that the ports of links with flows state, if they never had the inventory's. */
final class StatedSpeeds {
  /** Fewer links may each have been degraded from the start. */
  private static final int MIN_EXCESS_LINK_COUNT = 3;

  /** SNMP's 32-bit ifSpeed has this value for every faster port. */
  private static final long SATURATED_SPEED_BPS = 0xffff_ffffL;

  /** The entry of a link whose port has carried more than its stated speed. */
  private static final float REFUTED_SPEED = 0;

  private final SortedMap<Integer, Float> speedsGbps = new TreeMap<>();

  void putSpeed(PortReading reading) {
    if (reading.counters().speedBps() != SATURATED_SPEED_BPS) {
      speedsGbps.merge(
          reading.port() >> 1,
          (float) reading.getSpeedGbps(),
          (former, latest) -> former == REFUTED_SPEED ? former : latest);
    }
  }

  /** Ignores the stated speeds of {@code link} from now on, if it has one. */
  void refuteSpeed(int link) {
    speedsGbps.replace(link, REFUTED_SPEED);
  }

  /**
   * Returns the ports' speeds of the links whose speed in the inventory is contradicted by most
   * polled links that have it.
   */
  SortedMap<Integer, Float> findOverstatedLinks(Topology topology, IntPredicate hadFullSpeed) {
    if (speedsGbps.isEmpty()) {
      return speedsGbps;
    }
    speedsGbps.keySet().removeIf(hadFullSpeed::test);
    Double2IntOpenHashMap excessBySpeed = new Double2IntOpenHashMap();
    SortedMap<Integer, Float> overstated = new TreeMap<>(speedsGbps);
    overstated.values().removeIf(speedGbps -> speedGbps == REFUTED_SPEED);
    overstated.keySet().forEach(link -> excessBySpeed.addTo(topology.getSpeedGbps(link), 1));
    for (int link = 0; link < topology.getLinkCount(); link++) {
      excessBySpeed.addTo(topology.getSpeedGbps(link), hadFullSpeed.test(link) ? -1 : 0);
    }
    overstated
        .keySet()
        .removeIf(link -> excessBySpeed.get(topology.getSpeedGbps(link)) < MIN_EXCESS_LINK_COUNT);
    return overstated;
  }

  /** Takes the entries of {@code source} that the new inventory has not corrected. */
  void copySpeeds(StatedSpeeds source, TopologyChange change) {
    speedsGbps.putAll(TopologyChange.mapKeys(source.speedsGbps, change::mapLink));
    speedsGbps
        .entrySet()
        .removeIf(
            entry -> entry.getValue() >= LinkSpeeds.getSpeedGbps(change.current(), entry.getKey()));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        speedsGbps.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeFloat(entry.getValue()));
  }

  void readSpeeds(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      speedsGbps.put(reader.readVarInt(), reader.readFloat());
    }
  }
}
