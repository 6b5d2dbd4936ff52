package io.waveline.checker;

import io.waveline.checker.Connection.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One sender's connections to all nodes, with pings and reconnection. Used by one thread. */
final class ConnectionPool implements AutoCloseable {
  private static final long PING_INTERVAL_MS = 500;
  private static final long UNREACHABLE_TIMEOUT_MS = 4000;
  private static final long RECONNECT_TIMEOUT_MS = 10_000;

  private static final class Node {
    Connection connection;
    long openedMs = System.currentTimeMillis();
    long answeredMs = openedMs;
    long attempt;

    Node(Connection connection) {
      this.connection = connection;
    }
  }

  private final @Nullable Credentials credentials;
  private final BlockingQueue<Frame> inbound = new ArrayBlockingQueue<>(65_536);
  private final Map<String, Node> nodes = new HashMap<>();
  private long pingedMs;

  ConnectionPool(List<String> addresses, @Nullable Credentials credentials) {
    this.credentials = credentials;
    addresses.forEach(this::getNode);
  }

  private Node getNode(String address) {
    return nodes.computeIfAbsent(
        address, _ -> new Node(new Connection(address, credentials, inbound)));
  }

  Connection getConnection(String address) {
    return getNode(address).connection;
  }

  boolean isUnreachable(String address) {
    return System.currentTimeMillis() - getNode(address).answeredMs > UNREACHABLE_TIMEOUT_MS;
  }

  /** Returns a random connection to a node that has recently said that it can serve. */
  @Nullable Connection selectServingConnection() {
    long nowMs = System.currentTimeMillis();
    List<Node> serving =
        nodes.values().stream()
            .filter(n -> n.attempt > 0 && nowMs - n.answeredMs < 1500 && !n.connection.isClosed())
            .toList();
    return serving.isEmpty()
        ? null
        : serving.get(ThreadLocalRandom.current().nextInt(serving.size())).connection;
  }

  /** Waits up to 20 ms for frames. */
  List<Frame> pollFrames() throws InterruptedException {
    List<Frame> frames = new ArrayList<>();
    Frame first = inbound.poll(20, TimeUnit.MILLISECONDS);
    if (first != null) {
      frames.add(first);
      inbound.drainTo(frames);
    }
    long nowMs = System.currentTimeMillis();
    for (Frame frame : frames) {
      Node node = getNode(frame.connection().address);
      node.answeredMs = nowMs;
      if (frame.type() == Connection.STATUS) {
        node.attempt = frame.body().getLong(frame.body().position());
      }
    }
    if (nowMs - pingedMs >= PING_INTERVAL_MS) {
      pingedMs = nowMs;
      nodes.forEach((address, node) -> pingNode(address, node, nowMs));
    }
    return frames;
  }

  private void pingNode(String address, Node node, long nowMs) {
    if (node.connection.isClosed()
        || nowMs - Math.max(node.openedMs, node.answeredMs) > RECONNECT_TIMEOUT_MS) {
      node.connection.close();
      node.connection = new Connection(address, credentials, inbound);
      node.openedMs = nowMs;
      node.attempt = 0;
    }
    node.connection.sendFrame(Connection.createFrame(Connection.PING, 0));
  }

  @Override
  public void close() {
    nodes.values().forEach(node -> node.connection.close());
  }
}
