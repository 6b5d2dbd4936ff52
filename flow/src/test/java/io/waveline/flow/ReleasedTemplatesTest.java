package io.waveline.flow;

import static io.waveline.flow.Wire.NOW_SECONDS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ReleasedTemplatesTest {
  /** Saved by release a09a53a7: template 256 with the elements 8, 12, 1 and 2, and interval 64. */
  private static final String VERSION_4_HEX =
      "04020202140100000400080004000c00040001000400020004030e012c000200010095000400220004014856a265d5238e3a0100400001fc27ba1953ebc04002004080808080800100014856a265d5238e3a00000000";

  @Test
  void decodesWithTheTemplateAndIntervalThatTheLastReleaseSaved() {
    RecordingSink sink = new RecordingSink();
    Admission admission = new Admission(AdmissionSettings.DEFAULTS, sink);
    byte[] data = buildSet(256, encode(4, 0x0a000001, 0x0a000002, 1000, 7));

    admission.restoreTemplates(HexFormat.of().parseHex(VERSION_4_HEX));
    admission.accept(createDatagram(NOW_US + 30_000_000, buildIpfix(NOW_SECONDS + 30, 2, 0, data)));

    assertThat(sink.records)
        .extracting("octets", "packets", "samplingInterval", "flags")
        .containsExactly(tuple(1000L, 7L, 64, 0));
  }
}
