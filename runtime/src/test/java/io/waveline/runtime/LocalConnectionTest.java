package io.waveline.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalConnectionTest {
  private final Simulation simulation = new Simulation(1);
  private final Recorder clientEvents = new Recorder();
  private final Recorder serverEvents = new Recorder();
  private final List<Connection> accepted = new ArrayList<>();
  private final Connection client =
      LocalConnection.connect(
          simulation.getMachine("client").start().loop(),
          clientEvents,
          simulation.getMachine("server").start().loop(),
          connection -> {
            accepted.add(connection);
            return serverEvents;
          });

  @Test
  void staysUnwritableUntilThePeerReadsAndKeepsTheOrder() {
    simulation.runFor(1);
    accepted.getFirst().setReading(false);
    client.send(new byte[1], new byte[Connection.HIGH_WATER_MARK_BYTES]);
    simulation.runFor(1);
    client.send(new byte[2]);
    simulation.runFor(1);
    assertThat(client.isWritable()).isFalse();
    assertThat(serverEvents.events).isEmpty();

    accepted.getFirst().setReading(true);
    simulation.runFor(1);

    assertThat(serverEvents.events).containsExactly(Connection.HIGH_WATER_MARK_BYTES + 1, 2);
    assertThat(clientEvents.events).containsExactly("writable");
    assertThat(client.getQueuedBytes()).isZero();
  }

  @Test
  void closesBothEndsOnceAfterAnInvalidFrame() {
    client.send(new byte[0]);
    client.send(new byte[1]);
    simulation.runFor(1);

    assertThat(serverEvents.events).containsExactly("empty frame");
    assertThat(clientEvents.events).containsExactly("connection closed by the peer");
  }

  private static final class Recorder implements Connection.Handler {
    final List<Object> events = new ArrayList<>();

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (frame.length == 0) {
        throw new InvalidInputException("empty frame");
      }
      events.add(frame.length);
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      events.add(reason);
    }

    @Override
    public void onWritable(Connection connection) {
      events.add("writable");
    }
  }
}
