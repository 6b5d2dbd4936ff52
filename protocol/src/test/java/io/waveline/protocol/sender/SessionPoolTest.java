package io.waveline.protocol.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.protocol.Frame;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.simulation.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionPoolTest {
  private static final class IgnoringListener implements NodeSession.Listener {
    @Override
    public boolean acceptIdentity(NodeSession session, Frame.Identity identity) {
      return true;
    }

    @Override
    public void onFrame(NodeSession session, Frame frame) {}

    @Override
    public void onWritable(NodeSession session) {}

    @Override
    public long getSenderId() {
      return 1;
    }
  }

  @Test
  void rotatesWhenNoSessionIsSpare() {
    Environment environment = new Simulation(1).getMachine("sender").start();
    List<Endpoint> nodes =
        IntStream.range(0, 20).mapToObj(id -> new Endpoint("node" + id, 1)).toList();
    SessionPool pool =
        new SessionPool(
            nodes,
            environment.loop().getRandom(),
            endpoint ->
                new NodeSession(
                    environment.network(),
                    endpoint,
                    new OwnerQueue(new Backlog()),
                    new IgnoringListener()));
    pool.acquire(nodes.getFirst());

    pool.maintainSpareSessions(true);
    pool.maintainSpareSessions(false);

    assertThat(pool.getSessions()).hasSize(1 + 8);
  }
}
