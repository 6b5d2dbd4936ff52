package io.waveline.runtime.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.runtime.Connection;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Endpoint SERVER = new Endpoint("server", 1);

  /** A client connected to a server, with the events that each has seen. */
  private static final class Scenario {
    final Simulation simulation;
    final List<String> serverEvents = new ArrayList<>();
    final List<String> clientEvents = new ArrayList<>();
    final Connection connection;

    Scenario(long seed) throws IOException {
      simulation = new Simulation(seed);
      getServer()
          .start()
          .network()
          .listen(SERVER, Permission.WRITE, _ -> createRecorder(serverEvents));
      connection =
          simulation
              .getMachine("client")
              .start()
              .network()
              .connect(SERVER, createRecorder(clientEvents));
      simulation.runFor(100);
    }

    SimulatedMachine getServer() {
      return simulation.getMachine(SERVER.host());
    }

    void sendAndRun(int... frameSizes) {
      Arrays.stream(frameSizes).forEach(size -> connection.send(new byte[size]));
      simulation.runFor(10_000);
    }
  }

  @Test
  void stallsFramesDuringPartitionAndDeliversThemInOrder() throws IOException {
    Scenario scenario = new Scenario(1);
    scenario.simulation.getNetwork().isolate(List.of("server"));
    scenario.sendAndRun(1, 2_000_000, 3);
    assertThat(scenario.serverEvents).isEmpty();
    assertThat(scenario.connection.isWritable()).isFalse();
    scenario.simulation.getNetwork().heal();
    scenario.sendAndRun();
    assertThat(scenario.serverEvents).containsExactly("1", "2000000", "3");
    assertThat(scenario.clientEvents).containsExactly("writable");
  }

  @Test
  void deliversFramesBetweenSitesInOrderAtTheLimitedRate() throws IOException {
    Scenario scenario = new Scenario(1);
    scenario.simulation.getNetwork().setSites(List.of(List.of("client"), List.of("server")), 35);
    scenario.simulation.getNetwork().limitSiteLinks(100_000, 0);
    scenario.sendAndRun(1, 900_000, 200_000, 3);
    assertThat(scenario.serverEvents).containsExactly("1", "900000");
    scenario.sendAndRun();
    assertThat(scenario.serverEvents).containsExactly("1", "900000", "200000", "3");
  }

  @Test
  void pausedProcessReceivesAfterResuming() throws IOException {
    Scenario scenario = new Scenario(1);
    scenario.getServer().pause();
    scenario.sendAndRun(1);
    assertThat(scenario.serverEvents).isEmpty();
    scenario.getServer().resume();
    scenario.sendAndRun(2);
    assertThat(scenario.serverEvents).containsExactly("1", "2");
  }

  @Test
  void killClosesConnections() throws IOException {
    Scenario scenario = new Scenario(1);
    scenario.getServer().kill();
    scenario.sendAndRun();
    assertThat(scenario.clientEvents).containsExactly("closed");
  }

  @Test
  void powerLossIsSilentUntilTheMachineReturns() throws IOException {
    Scenario scenario = new Scenario(1);
    scenario.getServer().cutPower();
    scenario.sendAndRun(1);
    assertThat(scenario.clientEvents).isEmpty();
    scenario.getServer().start();
    scenario.sendAndRun();
    assertThat(scenario.clientEvents).containsExactly("closed");
  }

  @Test
  void seedDeterminesTheTrace() throws IOException {
    List<Long> hashes = new ArrayList<>();
    for (long seed : new long[] {1, 1, 2}) {
      Scenario scenario = new Scenario(seed);
      scenario.sendAndRun(1, 2, 3);
      hashes.add(scenario.simulation.getTraceHash());
    }
    assertThat(hashes.get(0)).isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
  }

  @Test
  void powerLossKeepsSyncedBytesAndLosesOrTearsOthers() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimulatedDisk disk = new Simulation(seed).getMachine("host").getDisk();
      disk.writeAtomically("log", new byte[] {1});
      try (Disk.File file = disk.open("log")) {
        file.append(new byte[] {2, 3});
      }
      disk.losePower();
      outcomes.add(Arrays.toString(disk.readAll("log")));
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder("[1]", "[1, 2]", "[1, 2, 3]", "[1, 2, 0]", "[1, 0, 0]");
  }

  @Test
  void atomicWriteSurvivesPowerLossAtEveryOperation() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedMachine machine = simulation.getMachine("host");
      Environment environment = machine.start();
      Disk disk = environment.disk();
      disk.writeAtomically("state/file", new byte[] {1, 1});
      machine.cutPowerAfterDiskOperations(seed % 6);
      environment
          .loop()
          .runIo(() -> disk.writeAtomically("state/file", new byte[] {2, 2}), () -> {}, _ -> {});
      simulation.runFor(100);
      assertThat(machine.isRunning()).isFalse();
      outcomes.add(Arrays.toString(disk.readAll("state/file")));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("[1, 1]", "[2, 2]");
  }

  private static Connection.Handler createRecorder(List<String> events) {
    return new Connection.Handler() {
      @Override
      public void onFrame(Connection connection, byte[] frame) {
        events.add(String.valueOf(frame.length));
      }

      @Override
      public void onClosed(Connection connection, String reason) {
        events.add("closed");
      }

      @Override
      public void onWritable(Connection connection) {
        events.add("writable");
      }
    };
  }
}
