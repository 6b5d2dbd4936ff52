package io.waveline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LiveSenderTest {
  @Test
  @Timeout(60)
  @EnabledOnOs(
      value = OS.LINUX,
      disabledReason = "needs all of 127.0.0.0/8 on the loopback interface")
  void eachExporterSendsFromItsInventoryAddress() throws Exception {
    Simulation simulation =
        Simulations.create(
            1,
            "start_ms: 1000000000000\nduration_s: 2\nfabric: {loopback_exporters: true}\nexport: {records_per_host_second: 2}");
    Topology topology = simulation.createTopology();
    List<Integer> senders = new ArrayList<>();

    try (DatagramChannel collector =
        DatagramChannel.open().bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))) {
      LiveSender.sendAll(simulation, (InetSocketAddress) collector.getLocalAddress(), _ -> {});
      for (int remaining = Simulations.drainSource(simulation.openSource());
          remaining > 0;
          remaining--) {
        InetSocketAddress sender = (InetSocketAddress) collector.receive(ByteBuffer.allocate(1500));
        senders.add(topology.findSwitch(IpAddress.of(sender.getAddress())));
      }
    }

    assertThat(senders.stream().distinct())
        .hasSize(simulation.getNetwork().rackCount)
        .doesNotContain(Topology.NONE);
  }
}
