package io.waveline.cluster.pipeline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class TreeRequestTest {
  @Test
  void readsAQueryOfTheReleaseBeforeReducers() {
    byte[] encoded = HexFormat.of().parseHex("02" + "07" + "0000000000000000" + "03ffffff");

    TreeRequest request = TreeRequest.readFrom(new BinaryReader(encoded));

    assertThat(request.type()).isEqualTo(TreeRequest.Type.QUERY);
    assertThat(request.attempt()).isEqualTo(7);
    assertThat(request.query()).containsExactly(-1, -1, -1);
    assertThat(request.control()).isEqualTo(RequestControl.getDefaultInstance());
  }
}
