package io.waveline.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.flow.encoding.ExportFormat;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Messages with both IPv4 and IPv6 records. */
class SecondBaseTest {
  /** What release e9d04f72 writes for {@link #createMessage} with 1,000 octets. */
  private static final FlowMessage RELEASED_COPY =
      new FlowMessage()
          .wrap(
              HexFormat.of()
                  .parseHex(
                      "039f00000100000000000000000000000700000000000000e803000000000300"
                          + "03000000000000013030000b0000000400004040000000000000000301000000"
                          + "00d04f0000000000000000000000000000000000000085ffff01000085ff7fe8"
                          + "67000000000080407f02000000008040ff000000000000000000000000f41300"
                          + "000000000000000000000000000000e9d3a70700000080000000000a000001"),
              0);

  private static FlowMessage createMessage(long octets) {
    FlowMessageWriter writer = new FlowMessageWriter().start(IpAddress.ofIpv4(1), 0, 0, 1000);
    for (String pair :
        List.of("10.0.0.1 10.0.1.2", "fd02:0:0:1::1 fd02:0:0:9::2", "10.0.0.2 10.0.0.1")) {
      String[] addresses = pair.split(" ", 2);
      FlowRecord record = new FlowRecord();
      record.octets = octets;
      writer.addRecord(
          record.setAddresses(IpAddress.parse(addresses[0]), IpAddress.parse(addresses[1])));
    }
    return writer.finish(7, 3, 0);
  }

  @Test
  void convertsToTheBytesOfThePreviousRelease() {
    FlowMessage message = createMessage(1000);
    byte[] expected = RELEASED_COPY.toByteArray();
    expected[0] = FlowMessage.COMPATIBLE_VERSION;

    assertThat(message.getLength()).isLessThan(expected.length);
    assertThat(message.toCompatibleVersion().toByteArray()).isEqualTo(expected);
  }

  @Test
  void comparesWithACopyOfThePreviousReleaseByItsRecords() {
    FlowMessage message = createMessage(1000);

    assertThat(message.hasSameRecords(RELEASED_COPY)).isTrue();
    assertThat(RELEASED_COPY.hasSameRecords(message)).isTrue();
    assertThat(message.hashRecords()).isEqualTo(RELEASED_COPY.hashRecords());
    assertThat(message.conflictsWith(RELEASED_COPY)).isFalse();
    assertThat(createMessage(1001).conflictsWith(RELEASED_COPY)).isTrue();
  }

  /** A window's digest must not depend on which relay's copy arrives, or on when it was spooled. */
  @Test
  void hashesTheContentOfBothVersionsAlike() {
    assertThat(createMessage(1000).hashContent())
        .isEqualTo(RELEASED_COPY.hashContent())
        .isNotEqualTo(createMessage(1001).hashContent());
  }

  /** The writer also gets further records after a finish. */
  @Test
  void preservesRandomRecordsInBothVersions() {
    Random random = new Random(1);
    FlowMessageWriter writer = new FlowMessageWriter();
    for (int trial = 0; trial < 60; trial++) {
      writer.start(IpAddress.ofIpv4(1), 0, trial, Wire.NOW_MS);
      if (random.nextBoolean()) {
        writer.addInterfaceName(new InterfaceName(1, "eth0"));
      }
      long addressMask = -1L >>> random.nextInt(Long.SIZE);
      List<FlowRecord> expected = new ArrayList<>();
      for (int finishCount = 0; finishCount < 2; finishCount++) {
        for (int remaining = random.nextInt(80); remaining > 0; remaining--) {
          expected.add(createRecord(random, addressMask));
          writer.addRecord(expected.getLast());
        }
        FlowMessage message = writer.finish();
        for (FlowMessage copy : List.of(message, message.toCompatibleVersion())) {
          assertThat(FlowMessage.validate(copy.getData(), 0, copy.getLength())).isOne();
          assertThat(copy.hashContent()).isEqualTo(message.hashContent());
          assertThat(copy.getInterfaceNames()).isEqualTo(message.getInterfaceNames());
          assertThat(RecordingSink.readRecords(copy))
              .usingRecursiveComparison()
              .isEqualTo(expected);
        }
      }
    }
  }

  private static FlowRecord createRecord(Random random, long addressMask) {
    FlowRecord record = RandomRecords.createRecord(random, ExportFormat.of(ExportProtocol.IPFIX));
    long lowMask = addressMask & 0xffffffffL;
    if (record.isIpv4()) {
      record.sourceLow = IpAddress.IPV4_PREFIX | (record.sourceLow & lowMask);
      record.destinationLow = IpAddress.IPV4_PREFIX | (record.destinationLow & lowMask);
    } else {
      record.sourceHigh = Long.MIN_VALUE | (record.sourceHigh & addressMask);
      record.destinationHigh = Long.MIN_VALUE | (record.destinationHigh & addressMask);
      record.sourceLow &= addressMask;
      record.destinationLow &= addressMask;
    }
    return record;
  }
}
