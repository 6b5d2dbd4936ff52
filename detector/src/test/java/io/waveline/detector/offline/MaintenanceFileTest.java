package io.waveline.detector.offline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.window.Maintenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaintenanceFileTest {
  private static final String LINE =
      "{\"device\":\"%s\",\"reason\":\"café\",\"start_ms\":5,\"end_ms\":%d,\"state\":\"ended\"}\n";
  private static final Topology TOPOLOGY =
      new TopologyBuilder()
          .addDevice(new Device("t1", "tor", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0))
          .addDevice(Device.ofHost("h1", "", IpAddress.ofIpv4(1)))
          .addLink(new Link("L1", "h1", 1, "t1", 1, 10))
          .build();

  @TempDir private Path directory;
  private final List<String> warnings = new ArrayList<>();

  @Test
  void readsPeriodsAndWarnsOfUnknownTargets() throws IOException {
    assertThat(readPeriods(LINE.formatted("t1", 9) + "\n" + LINE.formatted("t2", 9)))
        .hasSize(2)
        .startsWith(new Maintenance("", null, "t1", null, "café", 5, 9));
    assertThat(warnings)
        .singleElement()
        .asString()
        .endsWith("maintenance.jsonl:3: the inventory has no device t2");
  }

  @Test
  void namesTheLineOfAnError() {
    assertThatThrownBy(() -> readPeriods(LINE.formatted("t1", 9) + LINE.formatted("t1", 4)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(
            "maintenance.jsonl:2", "end_ms 4 of device t1 is before start_ms 5");
  }

  private List<Maintenance> readPeriods(String content) throws IOException {
    Files.writeString(directory.resolve(MaintenanceFile.FILE_NAME), content);
    return MaintenanceFile.readPeriods(directory, TOPOLOGY, warnings::add);
  }
}
