package io.waveline.detector;

import java.util.Arrays;

/** Shows the active timeout of a fixture's exporters, for which drain advice waits. */
final class LongFlows {
  private static final int UDP = 17;

  private LongFlows() {}

  static void addSlices(TestFabric fabric) {
    addSlices(fabric, 10);
  }

  /** Adds to each rack's export of each window the slice of one small UDP flow. */
  static void addSlices(TestFabric fabric, int timeoutSeconds) {
    TestFabric.RecordExport previous = fabric.rackExport;
    int[] lastWindows = new int[TestFabric.RACK_COUNT];
    Arrays.fill(lastWindows, -1);
    fabric.rackExport =
        (rack, record, writer) -> {
          previous.exportRecord(rack, record, writer);
          if (lastWindows[rack] < fabric.verdicts.size()) {
            lastWindows[rack] = fabric.verdicts.size();
            record.protocol = UDP;
            record.tcpFlags = 0;
            record.egressIfindex = 0;
            record.octets = 1000;
            record.packets = 10;
            record.startUs = record.endUs - 1_000_000L * timeoutSeconds;
            writer.addRecord(record);
          }
        };
  }
}
