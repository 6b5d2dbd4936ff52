package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;

/** Finds values that no flow can have, which result from decoding with another template. */
final class RecordDefects {
  private static final int PACKET_SIZE = 1;
  private static final int TIME_ORDER = 2;
  private static final int END_TIME = 4;
  private static final int PROTOCOL = 8;
  private static final int SOURCE_ADDRESS = 16;
  private static final int KIND_COUNT = 5;

  private static final double MAX_PACKET_BYTES = 65_536;
  private static final long MAX_END_OFFSET_US = 3_600_000_000L;
  private static final int FIRST_MULTICAST_OCTET = 224;

  private RecordDefects() {}

  /** Returns a bit for each kind of defect that more than half of the set's records have. */
  static int findCommonDefects(FlowLayout layout, DataSet set) {
    int[] counts = new int[KIND_COUNT];
    FlowRecord record = new FlowRecord();
    int commonDefects = 0;
    for (int index = 0; index < set.recordCount; index++) {
      int defects = findDefects(layout, set, set.offset + index * set.recordLength, record);
      for (int kind = 0; kind < KIND_COUNT; kind++) {
        counts[kind] += defects >> kind & 1;
        commonDefects |= 2 * counts[kind] > set.recordCount ? 1 << kind : 0;
      }
    }
    return commonDefects;
  }

  /** Returns how many of the set's records have one of {@code defects}. */
  static int countRecords(FlowLayout layout, DataSet set, int defects) {
    FlowRecord record = new FlowRecord();
    int count = 0;
    for (int index = 0; index < set.recordCount; index++) {
      int offset = set.offset + index * set.recordLength;
      count += (findDefects(layout, set, offset, record) & defects) == 0 ? 0 : 1;
    }
    return count;
  }

  private static int findDefects(FlowLayout layout, DataSet set, int offset, FlowRecord record) {
    layout.addresses().readInto(set.data, offset, record);
    layout.counters().readInto(set.data, offset, record);
    layout.timing().readInto(set.data, offset, set, record);
    boolean hasImpossibleSize =
        layout.counters().octets().isPresent()
            && layout.counters().packets().isPresent()
            && (record.octets < record.packets
                || (double) record.octets > MAX_PACKET_BYTES * (double) record.packets);
    boolean lacksProtocol =
        layout.protocol().isPresent() && layout.protocol().read(set.data, offset) == 0;
    // A DHCP client has the address 0.0.0.0.
    boolean hasSource = record.isIpv4() && (int) record.sourceLow != 0;
    int firstOctet = (int) record.sourceLow >>> 24;
    return (hasImpossibleSize ? PACKET_SIZE : 0)
        | (record.startUs - record.endUs > FlowRecord.MILLISECONDS ? TIME_ORDER : 0)
        | (Math.abs(record.endUs - 1000 * set.exportTimeMs) > MAX_END_OFFSET_US ? END_TIME : 0)
        | (lacksProtocol ? PROTOCOL : 0)
        | (hasSource && (firstOctet == 0 || firstOctet >= FIRST_MULTICAST_OCTET)
            ? SOURCE_ADDRESS
            : 0);
  }
}
