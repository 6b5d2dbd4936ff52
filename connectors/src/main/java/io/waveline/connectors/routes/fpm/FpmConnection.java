package io.waveline.connectors.routes.fpm;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.waveline.common.InvalidInputException;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.feed.SwitchFeed;
import io.waveline.connectors.routes.feed.SwitchState;
import java.util.List;

/**
 * One connection of a zebra daemon, which sends its table and then each change. A frame has a
 * version, a type, a big-endian length that includes these 4 bytes, and netlink messages.
 *
 * <p>FPM has no times, so a change is dated at its arrival. Nor does it mark the end of the table.
 * Zebra writes the table at once, and pauses for 1 s whenever its buffer of thousands of frames is
 * full, so the table is complete when frames have been much rarer than that.
 */
final class FpmConnection extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 4;
  private static final int VERSION = 1;
  private static final int NETLINK_TYPE = 1;

  private static final long SETTLING_TIME_MS = 2_000;
  private static final int MAX_SETTLED_FRAME_COUNT = 100;

  /** The default of the cluster's {@code convergence_bound_ms}. */
  private static final long MAX_READ_DELAY_MS = 1_000;

  private final Channel channel;
  private final SwitchFeed feed;
  private final SourceLoop loop;
  private final NetlinkDecoder decoder;
  private boolean isClosed;

  /** Counts the frames since {@link #settlingSinceMs}, once the table has had a route. */
  private int frameCount = MAX_SETTLED_FRAME_COUNT;

  private long settlingSinceMs = Long.MAX_VALUE;

  private FpmConnection(Channel channel, SwitchFeed feed, FpmConfig config, SourceLoop loop) {
    this.channel = channel;
    this.feed = feed;
    this.loop = loop;
    decoder =
        new NetlinkDecoder(feed.openTable(), config.getTableId(), config.trustsKernelRoutes());
  }

  static FpmConnection attachTo(
      Channel channel, SwitchFeed feed, FpmConfig config, SourceLoop loop) {
    FpmConnection connection = new FpmConnection(channel, feed, config, loop);
    channel.pipeline().addLast(connection);
    return connection;
  }

  void completeTableIfSettled() {
    if (!isClosed
        && actualReadableBytes() == 0
        && loop.getPolledMs() - SETTLING_TIME_MS >= settlingSinceMs) {
      decoder.recordCompleteTable();
      feed.markKnown(System.currentTimeMillis());
    }
  }

  void close() {
    isClosed = true;
    var _ = channel.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (isClosed) {
      input.skipBytes(input.readableBytes());
    }
    if (!input.isReadable(HEADER_BYTES)) {
      return;
    }
    int version = input.getUnsignedByte(input.readerIndex());
    int type = input.getUnsignedByte(input.readerIndex() + 1);
    int length = input.getUnsignedShort(input.readerIndex() + 2);
    if (version != VERSION || type != NETLINK_TYPE || length < HEADER_BYTES) {
      throw new InvalidInputException(
          "an FPM frame has version %d, type %d and length %d; expected version 1 and type 1 (netlink), from zebra -M dplane_fpm_nl"
              .formatted(version, type, length));
    }
    if (input.isReadable(length)) {
      readFrame(input.readSlice(length).skipBytes(HEADER_BYTES));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    failConnection("zebra closed the connection");
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    failConnection(String.valueOf(requireNonNullElse(failure.getCause(), failure).getMessage()));
  }

  private void readFrame(ByteBuf messages) {
    long nowMs = System.currentTimeMillis();
    if (nowMs - loop.getPolledMs() > MAX_READ_DELAY_MS) {
      frameCount = MAX_SETTLED_FRAME_COUNT;
      if (feed.getState() == SwitchState.KNOWN) {
        feed.reportLoss(
            SwitchState.SYNCHRONIZING,
            "a change has no exact time, because this connector read no input for %d ms"
                .formatted(nowMs - loop.getPolledMs()));
      }
    }
    feed.prepareChanges(nowMs);
    decoder.readMessages(messages, nowMs);
    if (decoder.hasReadRoute() && ++frameCount > MAX_SETTLED_FRAME_COUNT) {
      frameCount = 0;
      settlingSinceMs = nowMs;
    }
  }

  private void failConnection(String reason) {
    if (!isClosed) {
      close();
      feed.reportLoss(SwitchState.DISCONNECTED, reason);
    }
  }
}
