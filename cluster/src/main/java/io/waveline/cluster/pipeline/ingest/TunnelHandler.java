package io.waveline.cluster.pipeline.ingest;

import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Network;

/** Passes the frames of one connection to another, no faster than that one takes them. */
final class TunnelHandler implements Connection.Handler {
  private final Connection sender;
  private final Connection member;
  private final Runnable onEnd;

  TunnelHandler(Network network, Connection sender, Endpoint memberAddress, Runnable onEnd) {
    this.sender = sender;
    this.onEnd = onEnd;
    member = network.connect(memberAddress, Connection.CONNECT_TIMEOUT_MS, this);
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    Connection target = getOtherEnd(source);
    target.send(frame);
    if (!target.isWritable()) {
      source.setReading(false);
    }
  }

  @Override
  public void onWritable(Connection target) {
    getOtherEnd(target).setReading(true);
  }

  @Override
  public void onClosed(Connection source, String reason) {
    sender.close();
    member.close();
    onEnd.run();
  }

  private Connection getOtherEnd(Connection connection) {
    return connection.equals(sender) ? member : sender;
  }
}
