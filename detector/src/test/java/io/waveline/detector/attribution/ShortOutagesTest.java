package io.waveline.detector.attribution;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outages are shorter than the exporters' clock errors, so the flows show no gaps. */
class ShortOutagesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void concludesHostOrLinkOnlyIfOpenConnectionsAreAnsweredLateToo(boolean stallsOpenConnections) {
    Attribution attribution =
        new TestLink()
            .impairFlows(
                flow -> {
                  flow.port = 4789;
                  flow.hasTcpFlags = false;
                })
            .impairFlows(
                flow ->
                    flow.isServed
                        && flow.drawFraction()
                            < (flow.isNew ? 0.25 : stallsOpenConnections ? 0.07 : 0),
                flow -> {
                  flow.durationMs += flow.isNew ? 1000 : 350;
                  flow.isAnsweredLate = true;
                })
            .attributeCause();
    assertThat(attribution.isLinkFault()).isFalse();
    assertThat(attribution.findLeadingAlternative().comparison().category().isAmbiguous())
        .isEqualTo(stallsOpenConnections);
  }
}
