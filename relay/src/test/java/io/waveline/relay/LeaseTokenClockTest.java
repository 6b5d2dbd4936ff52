package io.waveline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.flow.LeaseToken;
import org.junit.jupiter.api.Test;

class LeaseTokenClockTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long HISTORY_ID = -7;

  private final LeaseTokenClock clock = new LeaseTokenClock(createToken(0), 0);

  @Test
  void advancesThroughAnOutageAndTheBacklogAfterIt() {
    assertThat(clock.getToken(301_000, START_MS + 305_000)).isEqualTo(createToken(300_000));

    clock.recordToken(createToken(5_000), 302_000);
    assertThat(clock.getToken(311_000, START_MS + 315_000)).isEqualTo(createToken(310_000));
  }

  @Test
  void advancesOnlyAsFarAsBothClocksAgree() {
    assertThat(clock.getToken(11_000, START_MS + 3_600_000)).isEqualTo(createToken(10_000));
    assertThat(clock.getToken(3_600_000, START_MS + 11_000)).isEqualTo(createToken(10_000));
    assertThat(clock.getToken(11_000, START_MS - 3_600_000)).isEqualTo(createToken(0));
  }

  @Test
  void restartsAtTheFirstCommitOfAnotherHistory() {
    long restoredToken = LeaseToken.encode(8, START_MS - 60_000);
    clock.recordToken(restoredToken, 100_000);

    assertThat(clock.getToken(100_000, START_MS + 100_000)).isEqualTo(restoredToken);
  }

  @Test
  void hasNoTokenBeforeTheFirstCommit() {
    assertThat(new LeaseTokenClock(LeaseToken.NONE, 0).getToken(60_000, START_MS))
        .isEqualTo(LeaseToken.NONE);
  }

  private static long createToken(long offsetMs) {
    return LeaseToken.encode(HISTORY_ID, START_MS + offsetMs);
  }
}
