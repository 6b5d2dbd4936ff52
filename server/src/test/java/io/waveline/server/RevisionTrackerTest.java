package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class RevisionTrackerTest {
  private static final long NS_PER_MS = 1_000_000;

  private final RevisionTracker tracker = new RevisionTracker(0);

  @Test
  void datesARequestThatIsReadAfterAPauseBeforeThePause() {
    tracker.recordSample(2, 100 * NS_PER_MS);
    tracker.recordSample(2, 20_000 * NS_PER_MS);
    tracker.recordSample(3, 20_010 * NS_PER_MS);

    assertThat(tracker.getRevisionAt(20_020 * NS_PER_MS)).isEqualTo(2);
    assertThat(tracker.getRevisionAt(21_000 * NS_PER_MS)).isEqualTo(3);
  }

  @Test
  void keepsTheRevisionAfterAPauseWithoutAChange() {
    tracker.recordSample(2, 100 * NS_PER_MS);
    tracker.recordSample(2, 20_000 * NS_PER_MS);

    assertThat(tracker.getRevisionAt(20_020 * NS_PER_MS)).isEqualTo(2);
  }

  @Test
  void comparesTheFirstByteOfARequestWithTheLastChange() {
    tracker.recordSample(2, 100);

    assertThat(tracker.getRevisionAt(99)).isEqualTo(1);
    assertThat(tracker.getRevisionAt(101)).isEqualTo(2);
  }

  @Test
  @ExpectedFailure(bug = "W23", message = "revision after a short pause")
  void datesARequestBeforeAPauseOfLessThanHalfASecond() {
    tracker.recordSample(2, 100 * NS_PER_MS);
    tracker.recordSample(3, 400 * NS_PER_MS);

    assertThat(tracker.getRevisionAt(410 * NS_PER_MS))
        .as("revision after a short pause")
        .isEqualTo(2);
  }

  @Test
  void acceptsTheSuccessorOfAChangeThatStalledThisNode() {
    tracker.recordSample(2, 100 * NS_PER_MS);
    assertThat(tracker.getRevisionAt(150 * NS_PER_MS)).isEqualTo(2);
    tracker.recordSample(3, 1_300 * NS_PER_MS);

    assertThat(tracker.getRevisionAt(1_310 * NS_PER_MS)).isEqualTo(3);
  }

  @Test
  void datesARequestBeforeAPauseOfLessThanTwoSeconds() {
    tracker.recordSample(2, 100 * NS_PER_MS);
    tracker.recordSample(3, 1_300 * NS_PER_MS);

    assertThat(tracker.getRevisionAt(1_310 * NS_PER_MS))
        .as("revision after a short pause")
        .isEqualTo(2);
  }
}
