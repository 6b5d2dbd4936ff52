package io.waveline.flow;

import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.buildSflowStructure;
import static io.waveline.flow.Wire.encode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class InterfaceNamesTest {
  private static final byte[] NAME = "Et1/7".getBytes(UTF_8);
  private static final InterfaceName EXPECTED = new InterfaceName(49, "Et1/7");

  @Test
  void readsAVariableLengthNameAfterADescription() {
    assertThat(
            decodeNames(
                Wire.buildIpfix(
                    Wire.buildIpfixOptionsTemplate(300, 10, 4, 83, 0xffff, 82, 0xffff),
                    buildSet(
                        300,
                        encode(4, 49),
                        encode(1, 2, 'u', 'p', NAME.length),
                        NAME,
                        encode(4, 50),
                        encode(1, 0, 0)))))
        .containsExactly(EXPECTED);
  }

  @Test
  void readsAPaddedNetflow9NameWithTheSystemAsItsScope() {
    assertThat(
            decodeNames(
                Wire.buildNetflow9(
                    0,
                    buildSet(1, encode(2, 300, 4, 8, 1, 4, 10, 2, 82, 34, 0)),
                    buildSet(
                        300,
                        encode(4, 0),
                        encode(2, 49),
                        Arrays.copyOf(NAME, 34),
                        encode(4, 0),
                        encode(2, 50),
                        "x".repeat(34).getBytes(UTF_8)))))
        .containsExactly(EXPECTED);
  }

  @Test
  void readsAnSflowPortNameAndIgnoresOneThatExceedsItsStructure() {
    assertThat(
            decodeNames(
                Wire.buildSflow(buildCounterSample(49, NAME.length), buildCounterSample(50, -1))))
        .containsExactly(EXPECTED);
  }

  private static byte[] buildCounterSample(int ifindex, int nameLength) {
    return buildSflowStructure(
        2,
        encode(4, 1, ifindex, 2),
        buildSflowStructure(1005, encode(4, nameLength), NAME),
        buildSflowStructure(1, encode(4, ifindex), new byte[84]));
  }

  private static List<InterfaceName> decodeNames(byte[] payload) {
    RecordingSink sink = new RecordingSink();
    new Admission(AdmissionSettings.DEFAULTS, sink)
        .accept(Wire.createDatagram(Wire.NOW_US, payload));
    byte[] encoded = sink.messages.getFirst().toByteArray();
    assertThat(FlowMessage.validate(encoded, 0, encoded.length)).isEqualTo(1);
    return sink.messages.getFirst().getInterfaceNames();
  }
}
