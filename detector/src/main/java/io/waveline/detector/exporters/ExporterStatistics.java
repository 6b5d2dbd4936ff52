package io.waveline.detector.exporters;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.rounds.UnknownLoad;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The statistics of a count summary, divided into those that {@link ExporterModels} read and the
 * others.
 *
 * @param regions an encoded {@link CounterMap} for each exporter partition
 */
public record ExporterStatistics(CounterMap remainder, List<byte[]> regions) {
  public static ExporterStatistics splitStatistics(
      CounterMap statistics, Topology topology, PartitionLayout layout) {
    CounterMap remainder = new CounterMap();
    List<CounterMap> regions =
        Stream.generate(CounterMap::new).limit(layout.getExporterPartitionCount()).toList();
    statistics.forEachCounter(
        (key, count) -> {
          int index = (int) key;
          if (Statistic.EXPORTER.isKindOf(key)) {
            regions
                .get(topology.getRegionIndex(index / ExporterCounts.COLUMN_COUNT))
                .add(key, count);
          } else if (Statistic.UNKNOWN_LOAD_BYTES.isKindOf(key)) {
            regions.get(layout.findExporterPartition(UnknownLoad.getDevice(index))).add(key, count);
          } else if (Statistic.METERED_SAMPLES.isKindOf(key)) {
            Arrays.stream(
                    topology.isHost(index)
                        ? topology.listAttachedSwitches(index)
                        : new int[] {index})
                .map(layout::findExporterPartition)
                .distinct()
                .forEach(region -> regions.get(region).add(key, count));
          } else {
            remainder.add(key, count);
          }
        });
    return new ExporterStatistics(
        remainder, regions.stream().map(ExporterStatistics::encodeCounters).toList());
  }

  private static byte[] encodeCounters(CounterMap counters) {
    BinaryWriter writer = new BinaryWriter();
    counters.writeTo(writer);
    return writer.toByteArray();
  }
}
