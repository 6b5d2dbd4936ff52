package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;

/** Finds values that no flow can have, which result from decoding with another template. */
final class RecordDefects {
  private static final double MAX_PACKET_BYTES = 65_536;
  private static final long MAX_END_OFFSET_US = 3_600_000_000L;
  private static final int FIRST_MULTICAST_OCTET = 224;

  private RecordDefects() {}

  /** Returns how many of the set's records have an impossible value. */
  static int countImpossibleRecords(FlowLayout layout, DataSet set) {
    FlowRecord record = new FlowRecord();
    int count = 0;
    for (int index = 0; index < set.recordCount; index++) {
      int offset = set.offset + index * set.recordLength;
      count += isImpossible(layout, set, offset, record) ? 1 : 0;
    }
    return count;
  }

  private static boolean isImpossible(
      FlowLayout layout, DataSet set, int offset, FlowRecord record) {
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
    return hasImpossibleSize
        || record.startUs - record.endUs > FlowRecord.MILLISECONDS
        || Math.abs(record.endUs - 1000 * set.exportTimeMs) > MAX_END_OFFSET_US
        || lacksProtocol
        || (hasSource && (firstOctet == 0 || firstOctet >= FIRST_MULTICAST_OCTET));
  }
}
