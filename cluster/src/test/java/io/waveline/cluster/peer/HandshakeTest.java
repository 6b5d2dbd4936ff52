package io.waveline.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Endpoint;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  @Test
  void refusesPeerThatCannotApplyLargeRouteBatches() {
    Handshake handshake =
        new Handshake(
            "west", 7, 1, Endpoint.parse("node1:7402"), 2, Channel.CONTROL, new BitSet(), false);
    byte[] frame = handshake.encode();
    assertThat(Handshake.decode(frame)).isEqualTo(handshake);

    // Commit 245aea60 sends the same fields with version 4.
    frame[0] = 4;

    assertThatThrownBy(() -> Handshake.decode(frame))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("peer protocol");
  }
}
