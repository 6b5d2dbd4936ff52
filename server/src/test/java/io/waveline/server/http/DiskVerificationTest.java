package io.waveline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskVerificationTest {
  @Test
  void requestDuringAPassWaitsForTheNextPass() {
    DiskVerification verification = new DiskVerification();
    List<Runnable> passEnds = new ArrayList<>();
    assertThat(verification.pollRequest(7, passEnds::add)).isFalse();
    assertThat(verification.pollRequest(8, passEnds::add)).isFalse();
    assertThat(passEnds).hasSize(1);

    passEnds.removeFirst().run();
    assertThat(verification.pollRequest(7, passEnds::add)).isTrue();
    assertThat(verification.pollRequest(8, passEnds::add)).isFalse();

    passEnds.removeFirst().run();
    assertThat(verification.pollRequest(8, passEnds::add)).isTrue();
    assertThat(passEnds).isEmpty();
  }
}
