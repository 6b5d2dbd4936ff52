package io.waveline.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.simulation.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerMessengerTest {
  private final Simulation simulation = new Simulation(1);
  private final List<Integer> received = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();
  private PeerMessenger sender;

  @BeforeEach
  void startTwoNodes() throws IOException {
    sender = startNode("a", "cluster", 0);
    startNode("b", "cluster", 1);
    sender.setAddress(1, new Endpoint("b", 1));
  }

  @Test
  void answersRemoteAndLocalRequests() {
    sendRequest(0, 5);
    sendRequest(1, 6);
    sendRequest(2, 7);
    assertThat(outcomes).isEmpty();
    simulation.runFor(100);
    assertThat(outcomes).containsExactlyInAnyOrder("0 answered 5", "1 answered 6", "2 failed");
  }

  @Test
  void replacesSilentConnectionAndKeepsOrder() {
    sender.send(1, Channel.BLOB, new byte[] {0});
    simulation.runFor(100);
    simulation.getNetwork().isolate(List.of("b"));
    for (byte value = 1; value < 40; value++) {
      sender.send(1, Channel.BLOB, new byte[] {value});
      if (value == 20) {
        assertThat(sender.isSuspected(1)).isTrue();
        simulation.getNetwork().heal();
      }
      simulation.runFor(500);
    }
    assertThat(received).isSorted().doesNotHaveDuplicates().contains(0, 39);
    assertThat(sender.isSuspected(1)).isFalse();
  }

  @Test
  void probeOfARunningPeerSucceeds() {
    sender.probeConnection(1, succeeded -> outcomes.add("succeeded: " + succeeded));
    simulation.runFor(100);

    assertThat(outcomes).containsExactly("succeeded: true");
  }

  @Test
  void refusesOtherClusterAndOtherNode() throws IOException {
    startNode("c", "other", 2);
    sender.setAddress(2, new Endpoint("c", 1));
    sender.setAddress(3, new Endpoint("b", 1));
    sendRequest(2, 1);
    sendRequest(3, 1);
    simulation.runFor(100);
    assertThat(outcomes).containsExactlyInAnyOrder("2 failed", "3 failed");
    assertThat(received).isEmpty();
  }

  @Test
  void boundsBacklogAndClosesIdleConnections() {
    byte[] message = new byte[1 << 20];
    int acceptedCount = 0;
    while (sender.send(1, Channel.CONTROL, message)) {
      acceptedCount++;
    }
    assertThat(acceptedCount).isEqualTo(Channel.CONTROL.getMaxQueuedBytes() / message.length);
    assertThat(sender.send(1, Channel.BLOB, message)).isTrue();
    simulation.runFor(40_000);
    assertThat(sender.getConnectionCount()).isZero();
  }

  @Test
  void carriesRequestAndResponseBeyondFrameLimit() throws IOException {
    byte[] content = new byte[Connection.MAX_FRAME_BYTES + 1];
    new Random(1).nextBytes(content);
    startNode("c", "cluster", 2)
        .setHandler(
            Channel.PIPELINE,
            message ->
                message.respond(
                    Arrays.copyOfRange(message.frame(), message.offset(), message.frame().length)));
    sender.setAddress(2, new Endpoint("c", 1));
    List<ContentHash> hashes = new ArrayList<>();
    sender.sendRequest(
        2,
        Channel.PIPELINE,
        1_000,
        response ->
            hashes.add(ContentHash.of(response.frame(), response.offset(), response.getLength())),
        () -> {},
        content);
    simulation.runFor(1_000);
    assertThat(hashes).containsExactly(ContentHash.of(content));
  }

  private PeerMessenger startNode(String host, String clusterId, int id) throws IOException {
    Endpoint address = new Endpoint(host, 1);
    PeerMessenger messenger =
        new PeerMessenger(simulation.getMachine(host).start(), clusterId, id, address, address);
    messenger.setHandler(
        Channel.BLOB,
        message -> {
          int value = message.createReader().readByte();
          received.add(value);
          message.respond(new byte[] {(byte) value});
        });
    return messenger;
  }

  private void sendRequest(int peerId, int value) {
    sender.sendRequest(
        peerId,
        Channel.BLOB,
        60_000,
        response ->
            outcomes.add(response.senderId() + " answered " + response.createReader().readByte()),
        () -> outcomes.add(peerId + " failed"),
        new byte[] {(byte) value});
  }
}
