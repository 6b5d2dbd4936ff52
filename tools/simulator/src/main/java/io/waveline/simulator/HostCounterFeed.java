package io.waveline.simulator;

import io.waveline.common.IpAddress;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.MessageFeed;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.scenario.SeededRandom;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;

/** Adds the hosts' counters to the switches' messages, as {@code connect counters} would. */
public final class HostCounterFeed implements MessageFeed {
  private final MessageFeed switchFeed;
  private final AdmissionSink sink;
  private final Map<IpAddress, DeviceCounters> hosts = new LinkedHashMap<>();
  private final FlowMessageWriter writer = new FlowMessageWriter();
  private long nextPollMs = Long.MIN_VALUE;

  /** Takes ownership of {@code switchFeed}, which has the same {@code sink}. */
  public HostCounterFeed(Simulation simulation, MessageFeed switchFeed, AdmissionSink sink) {
    this.switchFeed = switchFeed;
    this.sink = sink;
    ClosNetwork network = simulation.getNetwork();
    SeededRandom random = new SeededRandom(simulation.getScenario().seed(), "host counters");
    for (int host = 0; host < network.hostCount; host++) {
      hosts.put(
          new IpAddress(network.getHostAddressHigh(host), network.getHostAddressLow(host)),
          new DeviceCounters(
              simulation, network.listCables(2 * host).toArray(), /* isHost= */ true, random));
    }
  }

  @Override
  public boolean advance() throws IOException {
    boolean hasInput = switchFeed.advance();
    nextPollMs = Math.max(nextPollMs, getFirstWindowStartMs().orElse(Long.MIN_VALUE));
    for (; nextPollMs < getWatermarkMs(); nextPollMs += 1_000) {
      hosts.forEach(
          (address, counters) ->
              counters.pollPorts(1_000 * nextPollMs, sample -> sendSample(address, sample)));
    }
    return hasInput;
  }

  @Override
  public long getWatermarkMs() {
    return switchFeed.getWatermarkMs();
  }

  @Override
  public OptionalLong getFirstWindowStartMs() {
    return switchFeed.getFirstWindowStartMs();
  }

  @Override
  public void close() throws IOException {
    switchFeed.close();
  }

  private void sendSample(IpAddress host, InterfaceCounters sample) {
    writer.start(
        ExportProtocol.POLLED_COUNTERS,
        host.high(),
        host.low(),
        0,
        ExportProtocol.POLLED_HOST_DOMAIN,
        0,
        nextPollMs);
    sink.onMessage(writer.addCounters(sample).finish());
  }
}
