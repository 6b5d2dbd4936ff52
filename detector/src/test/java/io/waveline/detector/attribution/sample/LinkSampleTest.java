package io.waveline.detector.attribution.sample;

import static io.waveline.detector.attribution.sample.LinkFlow.ANSWERED_LATE;
import static io.waveline.detector.attribution.sample.LinkFlow.SENT_BY_HOST;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LinkSampleTest {
  private static final int VXLAN_PORT = 4789;
  private static final int SENT = LinkFlow.DATA_UP | LinkFlow.ACKS_DOWN | SENT_BY_HOST;
  private static final int RECEIVED = LinkFlow.DATA_DOWN | LinkFlow.ACKS_UP;

  private final LinkFlow data = createFlow(RECEIVED, 10_000, 1200, 100, 1500, 1);

  @Test
  void keepsOnlyTheDataOfATunneledConnection() {
    assertThat(listFlows(data, createFlow(SENT, 10_150, 1200, 50, 100, 1)))
        .containsExactly(data.addTraits(SENT_BY_HOST));
  }

  @Test
  void keepsTheRequestThatWaitedForTheHost() {
    assertThat(listFlows(data, createFlow(SENT, 11_000, 200, 200, 1500, 1)))
        .containsExactly(data.addTraits(SENT_BY_HOST | ANSWERED_LATE));
  }

  @Test
  void prefersTheRecordWithTheSameDuration() {
    LinkFlow unrelated = createFlow(SENT, 11_200, 2, 50, 100, 1);

    assertThat(listFlows(data, unrelated, createFlow(SENT, 10_150, 1200, 50, 100, 1)))
        .containsExactly(data.addTraits(SENT_BY_HOST), unrelated);
  }

  @Test
  void joinsNoRecordsOfAnotherPeerTimeSizeOrTheSameDirection() {
    LinkFlow[] flows = {
      data,
      createFlow(SENT, 10_000, 1200, 50, 100, 2),
      createFlow(SENT, 12_000, 1200, 50, 100, 1),
      createFlow(SENT, 10_000, 1200, 5, 100, 1),
      createFlow(RECEIVED, 10_000, 1200, 50, 100, 1)
    };

    assertThat(listFlows(flows)).containsExactlyInAnyOrder(flows);
  }

  /** Adds each flow in a window of its own. */
  private static List<LinkFlow> listFlows(LinkFlow... flows) {
    LinkSample sample = new LinkSample();
    for (LinkFlow flow : flows) {
      sample.addWindow(List.of(flow), flows.length);
    }
    return sample.listFlows();
  }

  private static LinkFlow createFlow(
      int traits, long startMs, float durationMs, float packets, float packetOctets, int peer) {
    float octets = packets * packetOctets;
    return new LinkFlow(
        startMs,
        durationMs,
        1,
        octets,
        packets,
        octets,
        0,
        0,
        traits,
        VXLAN_PORT,
        peer,
        0,
        0,
        1,
        0,
        1);
  }
}
