package io.waveline.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  @Test
  void refusesPeerOfAnEarlierProtocolVersion() {
    Handshake handshake =
        new Handshake("west", 7, 1, Endpoint.parse("node1:7402"), 2, Channel.CONTROL, false);
    byte[] frame = handshake.encode();
    assertThat(Handshake.decode(frame)).isEqualTo(handshake);

    // Release a09a53a7 sends version 5, and cannot apply all commands of this build.
    frame[0] = 5;

    assertThatThrownBy(() -> Handshake.decode(frame))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("peer protocol");
  }
}
