package io.waveline.relay.replay;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.admission.ProblemSummary;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FeedDriverTest {
  @Test
  void refusesToWaitForADatagramThatIsYearsAhead() throws IOException {
    DatagramSource source =
        new DatagramSource() {
          @Override
          public Datagram readNext() {
            Datagram datagram = new Datagram();
            datagram.captureTimeUs = 1_700_000_000_000_000L;
            return datagram;
          }

          @Override
          public void close() {}
        };
    try (CaptureFeed feed =
        new CaptureFeed(source, AdmissionSettings.DEFAULTS, new ProblemSummary())) {
      FeedDriver driver = new FeedDriver(feed, null, null, 0, new Pace(1, System.nanoTime(), 0));

      assertThatThrownBy(driver::run).hasMessageContaining("over 31 days");
    }
  }
}
