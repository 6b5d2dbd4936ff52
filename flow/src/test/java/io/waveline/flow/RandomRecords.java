package io.waveline.flow;

import static io.waveline.flow.Wire.NOW_US;

import io.waveline.common.IpAddress;
import io.waveline.flow.encoding.ExportFormat;
import java.util.Random;

/** Seeded flow records that every export protocol can carry without loss. */
final class RandomRecords {
  private RandomRecords() {}

  static FlowRecord createRecord(Random random, ExportFormat format) {
    FlowRecord record = new FlowRecord();
    boolean isIpv4 = format.protocol() == ExportProtocol.NETFLOW5 || random.nextInt(4) > 0;
    record.setAddresses(createAddress(random, isIpv4), createAddress(random, isIpv4));
    record.sourcePort = random.nextInt(1 << 16);
    record.destinationPort = random.nextInt(1 << 16);
    record.protocol = 6;
    record.classOfService = random.nextInt(256);
    record.tcpFlags = random.nextInt(256);
    record.octets = 1L + (random.nextInt(1 << 30) >>> random.nextInt(30));
    record.ingressIfindex = random.nextInt(1 << 16);
    record.egressIfindex = random.nextInt(256);
    record.samplingInterval = format.samplingInterval();
    if (format.protocol() == ExportProtocol.SFLOW5) {
      record.packets = 1;
      record.startUs = NOW_US;
      record.endUs = NOW_US;
      record.tcpSequence = random.nextInt();
      record.flags = FlowRecord.HAS_TCP_SEQUENCE;
      record.sampleDetails = getExpectedDetails(record);
    } else {
      int unitUs = format.timeResolutionUs();
      record.packets = 1 + record.octets / 1400;
      record.timeResolutionUs = unitUs;
      record.endUs = NOW_US - random.nextLong(-1_000_000 / unitUs, 5_000_000 / unitUs) * unitUs;
      record.startUs = record.endUs - random.nextLong(10_000_000 / unitUs) * unitUs;
    }
    return record;
  }

  private static int getExpectedDetails(FlowRecord record) {
    boolean isEstablished = (record.tcpFlags & 0x16) == 0x10;
    return SampleDetails.TCP
        | (record.octets > (record.isIpv4() ? 70 : 90) ? SampleDetails.HAS_PAYLOAD : 0)
        | ((record.tcpFlags & 2) != 0 ? SampleDetails.SYN : 0)
        | (isEstablished ? SampleDetails.ESTABLISHED : 0)
        | (isEstablished && (record.tcpFlags & 0x40) != 0 ? SampleDetails.ECN_ECHO : 0);
  }

  private static IpAddress createAddress(Random random, boolean isIpv4) {
    return isIpv4
        ? IpAddress.ofIpv4(random.nextInt())
        : new IpAddress(random.nextLong(), random.nextLong());
  }
}
