package io.waveline.cluster.pipeline.ingest;

import io.waveline.client.protocol.Frame;
import io.waveline.client.protocol.FrameCodec;
import io.waveline.runtime.Connection;
import java.util.ArrayList;
import java.util.List;

/** A valid batch that has a receipt and awaits its answer. */
public final class HeldBatch {
  /** The heap that the objects of one batch take besides its messages. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int MAX_CONNECTION_COUNT = 4;

  /** Identifies a batch when its sender repeats it. */
  record Key(long senderId, long requestId) {}

  final Key key;
  final long attempt;
  public final long windowStartMs;
  public final int shardIndex;
  public final byte[] messages;
  final int messageCount;
  final boolean isTimely;

  /** Answers go to all: a repeat on an abandoned connection can arrive after one on the newest. */
  private final List<Connection> connections = new ArrayList<>(1);

  HeldBatch(Connection connection, Frame.Batch batch, byte[] messages, int messageCount) {
    connections.add(connection);
    this.key = new Key(batch.senderId(), batch.requestId());
    this.attempt = batch.attempt();
    this.windowStartMs = batch.windowStartMs();
    this.shardIndex = batch.shardIndex();
    this.messages = messages;
    this.messageCount = messageCount;
    this.isTimely = batch.isTimely();
  }

  void addConnection(Connection connection) {
    connections.remove(connection);
    connections.add(connection);
    if (connections.size() > MAX_CONNECTION_COUNT) {
      connections.removeFirst();
    }
  }

  public long getSenderId() {
    return key.senderId();
  }

  long getHeapBytes() {
    return (long) messages.length + OVERHEAD_BYTES;
  }

  void sendReceipt() {
    sendFrame(new Frame.Receipt(key.requestId()));
  }

  void sendRetry() {
    sendFrame(new Frame.Retry(key.requestId()));
  }

  /** {@code outcomes} has one code for each message, or none if all are acknowledged. */
  void sendOutcomes(byte[] outcomes) {
    sendFrame(new Frame.Acknowledgement(key.requestId(), outcomes));
  }

  private void sendFrame(Frame frame) {
    connections.forEach(connection -> FrameCodec.send(connection, frame));
  }
}
