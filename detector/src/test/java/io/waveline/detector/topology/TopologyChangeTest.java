package io.waveline.detector.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyChangeTest {
  private static final String DEVICES =
      """
      name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
      spine,spine,,10.9.0.1,murmur3,1,flow,1
      tor0,tor,,10.9.0.2,murmur3,2,flow,1
      tor1,tor,,10.9.0.3,murmur3,3,flow,1
      host0,host,,10.0.0.1,,,,
      host1,host,,10.0.1.1,,,,
      """;
  private static final String LINKS =
      """
      id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps
      up0,tor0,49,spine,1,100
      up1,tor1,49,spine,2,100
      edge0,host0,1,tor0,7,25
      edge1,host1,1,tor1,7,25
      """;

  /** Each edit is a text and its replacement in both files. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tor1  | tor1>new                                                          | new
          tor1  | tor1>new up1>x edge1>y host1>z spine,>core,                       | new
          tor1  | tor1>new up1>x edge1>y new,49>new,50 new,7>new,8                  | new
          tor1  | tor1>new spine,2>spine,9 host1,1>host1,2                          | new
          tor1  | tor1>new up1>x edge1>y spine,2>spine,9 host1>z 10.0.1.1>10.0.9.1  |
          host1 | host1>new edge1>y                                                 | new
          host1 | host1>new tor1,7>tor1,8                                           | new
          host1 | host1>new tor1,7>tor1,8 edge1>y                                   |
          host1 | host1>new tor1,7>tor0,8                                           |
          host1 | tor1,7>tor0,8 edge1>y                                             | host1
          """)
  void mapsADeviceByItsAddressOnlyIfItKeepsACable(
      String device, String edits, String expectedName) {
    Topology previous = Topology.parse(DEVICES.getBytes(UTF_8), LINKS.getBytes(UTF_8));
    Topology current = Topology.parse(applyEdits(DEVICES, edits), applyEdits(LINKS, edits));

    int target = new TopologyChange(previous, current).mapDevice(previous.findDevice(device));

    assertThat(target == Topology.NONE ? null : current.getDeviceName(target))
        .isEqualTo(expectedName);
  }

  private static byte[] applyEdits(String text, String edits) {
    String result = text;
    for (String edit : edits.split(" ", -1)) {
      int separatorIndex = edit.indexOf('>');
      result =
          result.replace(edit.substring(0, separatorIndex), edit.substring(separatorIndex + 1));
    }
    return result.getBytes(UTF_8);
  }
}
