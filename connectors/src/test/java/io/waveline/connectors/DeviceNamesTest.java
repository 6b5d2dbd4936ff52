package io.waveline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeviceNamesTest {
  private final DeviceNames names = new DeviceNames(List.of("Leaf1", "spine1.east", "spine1.west"));

  @Test
  void ignoresCaseAndAnAppendedDomain() {
    assertThat(names.findName("leaf1.example.net")).contains("Leaf1");
    assertThat(names.findName("spine1.west.example.net")).contains("spine1.west");
  }

  @Test
  void findsNothingForAnAmbiguousOrOtherName() {
    assertThat(names.findName("spine1")).isEmpty();
    assertThat(names.findName("spine1.north")).isEmpty();
    assertThat(names.findName("leaf10")).isEmpty();
  }
}
