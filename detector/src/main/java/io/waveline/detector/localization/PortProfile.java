package io.waveline.detector.localization;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.PortCheck;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.topology.StaleIfindexes;
import io.waveline.detector.topology.TopologyChange;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** The switches whose reported interfaces contradict the ports that the inventory gives them. */
public final class PortProfile {
  private static final float RETENTION = 0.8f;
  private static final double MIN_FAILED_COUNT = 5;

  /**
   * Single hosts are moved or cabled wrongly; most hosts only if the ports are numbered wrongly.
   */
  private static final double MIN_HOST_SHARE = 0.5;

  private static final double MIN_CORE_SHARE = 0.05;

  /** By switch with a recent failed check: its decayed counters of {@link PortCheck}. */
  private final TreeMap<Integer, float[]> countsBySwitch = new TreeMap<>();

  /** Has a section of its own in the checkpoint. */
  public StaleIfindexes staleIfindexes = new StaleIfindexes();

  public void learnWindow(CounterMap statistics) {
    statistics.forEachCounter(
        Statistic.PORT_CHECK,
        (index, count) -> {
          if (count > 0 && PortCheck.isFailureIndex(index)) {
            countsBySwitch.putIfAbsent(
                index / PortCheck.COUNTER_COUNT, new float[PortCheck.COUNTER_COUNT]);
          }
        });
    countsBySwitch.forEach(
        (device, counts) -> {
          for (int index = 0; index < counts.length; index++) {
            counts[index] =
                RETENTION * counts[index]
                    + (float)
                        statistics.get(Statistic.PORT_CHECK.getKey(device * counts.length + index));
          }
        });
    countsBySwitch
        .values()
        .removeIf(
            counts ->
                Arrays.stream(PortCheck.values())
                    .allMatch(check -> counts[check.getIndex(0, false)] < 0.5));
  }

  /**
   * Returns the contradicted switches, each with the highest share of records that fail a check. It
   * is 0 if only interface names contradict the inventory.
   */
  public NavigableMap<Integer, Double> findContradictedSwitches() {
    TreeMap<Integer, Double> shares = new TreeMap<>();
    countsBySwitch.forEach(
        (device, counts) -> {
          for (PortCheck check : PortCheck.values()) {
            double failedCount = counts[check.getIndex(0, false)];
            double share = failedCount / (failedCount + counts[check.getIndex(0, true)]);
            // Egress interfaces that never name a core link are of another numbering, and not used.
            if (failedCount >= MIN_FAILED_COUNT
                && share >= (check == PortCheck.HOST_INGRESS ? MIN_HOST_SHARE : MIN_CORE_SHARE)
                && (check != PortCheck.CORE_EGRESS || share < 1)) {
              shares.merge(device, share, Math::max);
            }
          }
        });
    staleIfindexes.getMistracedSwitches().forEach(device -> shares.putIfAbsent(device, 0.0));
    return shares;
  }

  public void renumberSwitches(IntUnaryOperator mapSwitch) {
    TopologyChange.replaceKeys(countsBySwitch, mapSwitch);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        countsBySwitch.entrySet(),
        (entry, _) -> Codecs.writeFloats(writer.writeVarLong(entry.getKey()), entry.getValue()));
  }

  public static PortProfile readFrom(BinaryReader reader) {
    PortProfile profile = new PortProfile();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      float[] counts = new float[PortCheck.COUNTER_COUNT];
      profile.countsBySwitch.put(reader.readVarInt(), counts);
      Codecs.readFloats(reader, counts);
    }
    return profile;
  }
}
