package io.waveline.runtime.simulation;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Connection;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a connection, with the frames that it has sent and the peer has not yet read. */
final class SimulatedConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedConnection.class);
  private static final int SOCKET_BUFFER_BYTES = 256 << 10;
  private static final int SYN_INTERVAL_MS = 1000;

  /** A frame in flight, or the end of the stream if {@code frame} is null. */
  private record Packet(long arrivalUs, byte @Nullable [] frame) {
    int getSize() {
      return frame == null ? 0 : frame.length;
    }
  }

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final SimulatedMachine remoteMachine;
  private final Deque<Packet> packets = new ArrayDeque<>();

  /** Follow {@link #packets}, and wait for a {@link SiteLink}. They have no arrival time yet. */
  private final Deque<Packet> unsentPackets = new ArrayDeque<>();

  private int sentBytesOfFirstPacket;
  private @Nullable SimulatedConnection peer;
  private @Nullable Handler handler;
  private long bytesInFlight;
  private boolean open = true;
  private boolean reading = true;
  private boolean writable = true;

  SimulatedConnection(
      Simulation simulation, SimulatedProcess process, SimulatedMachine remoteMachine) {
    this.simulation = simulation;
    this.network = simulation.getNetwork();
    this.process = process;
    this.remoteMachine = remoteMachine;
    process.getConnections().add(this);
  }

  @Override
  public void send(byte[]... parts) {
    if (open) {
      ByteBuffer frame = ByteBuffer.allocate(Connection.getFrameSize(parts));
      Arrays.stream(parts).forEach(frame::put);
      addPacket(frame.array());
      writable &= getQueuedBytes() < HIGH_WATER_MARK_BYTES;
    }
  }

  @Override
  public long getQueuedBytes() {
    return Math.max(0, bytesInFlight - (peer == null ? 0 : SOCKET_BUFFER_BYTES));
  }

  @Override
  public boolean isWritable() {
    return open && writable;
  }

  @Override
  public void setReading(boolean enabled) {
    reading = enabled;
    if (enabled && peer != null) {
      simulation.scheduleUs(0, peer::transmitFrames);
    }
  }

  @Override
  public void close() {
    if (open) {
      while (getQueuedBytes() > 0) {
        bytesInFlight -= (hasUnsentBytes() ? unsentPackets : packets).removeLast().getSize();
      }
      addPacket(null);
      markClosed();
    }
  }

  @Override
  public String getRemoteAddress() {
    return remoteMachine.getHost();
  }

  void connect(int port, int timeoutMs, Handler handler) {
    this.handler = handler;
    long deadlineMs = simulation.getNowMs() + timeoutMs;
    long delayUs =
        network.drawLatencyUs(process.getMachine(), remoteMachine)
            + network.drawConnectionDelayUs();
    if (delayUs > 1000L * timeoutMs) {
      simulation.schedule(timeoutMs, () -> fail("connection timed out"));
    } else {
      simulation.scheduleUs(delayUs, () -> attemptHandshake(port, deadlineMs));
    }
  }

  /** Forgets the connection without telling the peer, as a power loss does. */
  void abandon() {
    discardPackets();
    markClosed();
  }

  void reset() {
    fail("connection reset");
    if (peer != null) {
      peer.fail("connection reset");
    }
  }

  boolean hasUnsentBytes() {
    return !unsentPackets.isEmpty();
  }

  /** Puts up to {@code maxBytes} of the unsent frames on their link, and returns that count. */
  int sendBytes(int maxBytes) {
    int byteCount = 0;
    while (hasUnsentBytes() && byteCount < maxBytes) {
      int remainingBytes = Math.max(0, unsentPackets.getFirst().getSize() - sentBytesOfFirstPacket);
      if (remainingBytes > maxBytes - byteCount) {
        sentBytesOfFirstPacket += maxBytes - byteCount;
        return maxBytes;
      }
      byteCount += remainingBytes;
      sentBytesOfFirstPacket = 0;
      scheduleArrival(unsentPackets.removeFirst().frame());
    }
    return byteCount;
  }

  /** Hands the frames that have arrived to the peer, or waits for a change that allows it. */
  void transmitFrames() {
    SimulatedConnection receiver = peer;
    while (receiver != null
        && !packets.isEmpty()
        && packets.getFirst().arrivalUs() <= simulation.getNowUs()) {
      if (!network.isOpen(process.getMachine(), remoteMachine)
          || packets.getFirst().getSize() > network.getMaxFrameBytes(process.getMachine())
          || (receiver.open && (receiver.process.isPaused() || !receiver.reading))) {
        network.addStalledConnection(this);
        return;
      }
      if (!receiver.open) {
        receiveReset(receiver);
        return;
      }
      Packet packet = packets.removeFirst();
      bytesInFlight -= packet.getSize();
      receiver.receive(packet.frame());
      if (!writable && getQueuedBytes() < HIGH_WATER_MARK_BYTES / 2) {
        writable = true;
        notifyHandler(target -> target.onWritable(this));
      }
    }
  }

  private void receiveReset(SimulatedConnection receiver) {
    if (!receiver.packets.isEmpty() || receiver.hasUnsentBytes()) {
      return; // The end of the peer's stream is on its way.
    }
    if (network.isOpen(remoteMachine, process.getMachine())) {
      fail("connection reset");
    } else {
      network.addStalledConnection(this);
    }
  }

  private void attemptHandshake(int port, long deadlineMs) {
    if (!open) {
      return;
    }
    SimulatedMachine machine = process.getMachine();
    if (!network.canConnect(machine, remoteMachine)) {
      if (simulation.getNowMs() >= deadlineMs) {
        fail("connection timed out");
      } else {
        simulation.schedule(SYN_INTERVAL_MS, () -> attemptHandshake(port, deadlineMs));
      }
      return;
    }
    simulation.scheduleUs(
        Math.max(network.queueHandshake(machine), network.queueHandshake(remoteMachine)),
        () -> finishHandshake(port));
  }

  private void finishHandshake(int port) {
    if (!open) {
      return;
    }
    SimulatedProcess server = remoteMachine.getProcess();
    Function<Connection, Handler> acceptor = server == null ? null : server.getAcceptor(port);
    if (server == null || acceptor == null) {
      fail("connection refused");
      return;
    }
    SimulatedConnection accepted =
        new SimulatedConnection(simulation, server, process.getMachine());
    accepted.peer = this;
    peer = accepted;
    server.execute(() -> accepted.handler = acceptor.apply(accepted));
    notifyHandler(target -> target.onConnected(this));
    simulation.scheduleUs(
        network.drawLatencyUs(process.getMachine(), remoteMachine), this::transmitFrames);
  }

  private void addPacket(byte @Nullable [] frame) {
    Packet packet = new Packet(0, frame);
    bytesInFlight += packet.getSize();
    SiteLink link = network.findSiteLink(process.getMachine(), remoteMachine);
    if (link == null) {
      scheduleArrival(frame);
    } else {
      unsentPackets.add(packet);
      link.addConnection(this);
    }
  }

  private void discardPackets() {
    packets.clear();
    unsentPackets.clear();
    sentBytesOfFirstPacket = 0;
    bytesInFlight = 0;
  }

  private void scheduleArrival(byte @Nullable [] frame) {
    long arrivalUs =
        simulation.getNowUs() + network.drawLatencyUs(process.getMachine(), remoteMachine);
    if (!packets.isEmpty()) {
      arrivalUs = Math.max(arrivalUs, packets.getLast().arrivalUs());
    }
    packets.add(new Packet(arrivalUs, frame));
    simulation.scheduleUs(arrivalUs - simulation.getNowUs(), this::transmitFrames);
  }

  private void receive(byte @Nullable [] frame) {
    if (frame == null) {
      fail("connection closed by the peer");
      return;
    }
    network.recordDelivery(frame);
    notifyHandler(
        target -> {
          try {
            byte[][] parts = target.allocateFrame(frame.length);
            ByteBuffer source = ByteBuffer.wrap(frame);
            for (byte[] part : parts) {
              source.get(part);
            }
            target.onFrameParts(this, parts);
          } catch (InvalidInputException failure) {
            LOGGER.warn("closing connection to {}: {}", getRemoteAddress(), failure.getMessage());
            close();
            target.onClosed(this, String.valueOf(failure.getMessage()));
          }
        });
  }

  private void fail(String reason) {
    discardPackets();
    notifyHandler(
        target -> {
          abandon();
          target.onClosed(this, reason);
        });
  }

  private void markClosed() {
    open = false;
    process.getConnections().remove(this);
  }

  private void notifyHandler(Consumer<Handler> event) {
    process.execute(
        () -> {
          if (open && handler != null) {
            event.accept(handler);
          }
        });
  }
}
