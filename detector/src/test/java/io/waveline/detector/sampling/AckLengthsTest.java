package io.waveline.detector.sampling;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.PacketHeaders;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.RecordUnpacker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AckLengthsTest {
  private static final int USUAL_RECORD_COUNT = 5;

  @ParameterizedTest
  @CsvSource({
    "10.0.0.1, 52, 1, 52, 0",
    "10.0.0.1, 52, 1, 64, 1",
    "10.0.0.1, 52, 1, 72, 1",
    "10.0.0.1, 52, 1, 80, 1",
    "10.0.0.1, 52, 3, 168, 1",
    "10.0.0.1, 52, 3, 180, 2",
    "10.0.0.1, 66, 1, 66, 0",
    "10.0.0.1, 70, 1, 82, 1",
    "fd00::1, 72, 1, 72, 0",
    "fd00::1, 86, 1, 98, 1"
  })
  void countsTheAcksWithSackBlocks(
      String address, int usualBytes, int packetCount, int octets, int expectedCount) {
    assertThat(countSacks(address, usualBytes, packetCount, octets, FlowRecord.TCP_ACK))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no timestamps, 52, 40, 16",
    "shorter than a block, 52, 60, 16",
    "between two blocks, 52, 68, 16",
    "longer than three blocks, 52, 88, 16",
    "payload with PSH, 52, 64, 24",
    "SYN, 52, 64, 2",
    "unknown frame overhead, 57, 69, 16"
  })
  void otherPacketsAreNoAcks(String name, int usualBytes, int octets, int tcpFlags) {
    assertThat(countSacks("10.0.0.1", usualBytes, 1, octets, tcpFlags))
        .as(name)
        .isEqualTo(AckLengths.NO_ACKS);
  }

  /** The switch's other records are single ACKs of {@code usualBytes}. */
  private static long countSacks(
      String addressText, int usualBytes, int packetCount, int octets, int tcpFlags) {
    IpAddress address = IpAddress.parse(addressText);
    FlowMessageWriter writer = new FlowMessageWriter().start(address, 0, 0, 0);
    FlowRecord record = new FlowRecord().setAddresses(address, address);
    record.protocol = PacketHeaders.TCP;
    for (int row = 0; row <= USUAL_RECORD_COUNT; row++) {
      record.packets = row == 0 ? packetCount : 1;
      record.octets = row == 0 ? octets : usualBytes;
      record.tcpFlags = row == 0 ? tcpFlags : FlowRecord.TCP_ACK;
      writer.addRecord(record);
    }
    RecordColumns columns = new RecordColumns();
    RecordUnpacker unpacker = columns.startUnpacking(USUAL_RECORD_COUNT + 1);
    unpacker.addMessage(writer.finish());
    unpacker.finishRows();
    return new AckLengths(columns).countSacks(0);
  }
}
