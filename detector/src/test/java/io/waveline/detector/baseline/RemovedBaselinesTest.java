package io.waveline.detector.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.detector.baseline.RemovedBaselines.Tables;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovedBaselinesTest {
  private static final int AGE = 42;
  private static final Topology ORIGINAL = createTopology("L0", "host0");

  private final RemovedBaselines removed = new RemovedBaselines();

  @Test
  void keepsTheBaselineOfARenamedLink() {
    Tables moved =
        removed.changeTopology(createTables(), ORIGINAL, createTopology("link-0", "host0"), 0);
    assertThat(moved.baselines().getAge(0)).isEqualTo(AGE);
  }

  @ParameterizedTest
  @CsvSource({
    "L0, server0, rack",
    "server0-rack, server0, rack",
    "L0, host0, leaf",
    "L0, server0, leaf"
  })
  void keepsTheBaselineOfRenamedDevices(String linkId, String host, String rack) {
    Tables moved =
        removed.changeTopology(createTables(), ORIGINAL, createTopology(linkId, host, 1, rack), 0);
    assertThat(moved.baselines().getAge(0)).isEqualTo(AGE);
  }

  @ParameterizedTest
  @CsvSource({"30000, 42", "3700000, 0"})
  void restoresABaselineWithinAnHour(long revertMs, int expectedAge) {
    Topology wrong = createTopology("L0", "host1");
    Tables moved = removed.changeTopology(createTables(), ORIGINAL, wrong, 0);
    assertThat(moved.baselines().getAge(0)).isZero();
    BinaryWriter writer = new BinaryWriter();
    removed.writeTo(writer);
    RemovedBaselines decoded = RemovedBaselines.readFrom(new BinaryReader(writer.toByteArray()));
    decoded.removeExpired(revertMs);
    assertThat(decoded.changeTopology(moved, wrong, ORIGINAL, revertMs).baselines().getAge(0))
        .isEqualTo(expectedAge);
  }

  private static Tables createTables() {
    BinaryWriter writer = new BinaryWriter();
    new LinkBaselines(1).writeTo(writer);
    byte[] encoded = writer.toByteArray();
    encoded[Integer.BYTES] = AGE;
    return new Tables(LinkBaselines.readFrom(new BinaryReader(encoded)), new HostOffsets(1));
  }

  private static Topology createTopology(String linkId, String host) {
    return createTopology(linkId, host, host.equals("host0") ? 1 : 2, "rack");
  }

  private static Topology createTopology(String linkId, String host, int address, String rack) {
    TopologyBuilder builder = new TopologyBuilder();
    builder.addDevice(new Device(rack, "tor", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    builder.addDevice(Device.ofHost(host, "", IpAddress.ofIpv4(address)));
    builder.addLink(new Link(linkId, host, 1, rack, 1, 10));
    return builder.build();
  }
}
