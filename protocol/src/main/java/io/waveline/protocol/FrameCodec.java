package io.waveline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame.Acknowledgement;
import io.waveline.protocol.Frame.Batch;
import io.waveline.protocol.Frame.Heartbeat;
import io.waveline.protocol.Frame.Ping;
import io.waveline.protocol.Frame.PlacementReply;
import io.waveline.protocol.Frame.PlacementRequest;
import io.waveline.protocol.Frame.Receipt;
import io.waveline.protocol.Frame.Refusal;
import io.waveline.protocol.Frame.Retry;
import io.waveline.protocol.Frame.RouteEncoding;
import io.waveline.protocol.Frame.Routes;
import io.waveline.protocol.Frame.SenderState;
import io.waveline.protocol.Frame.Status;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;

/** Encodes a frame as a version byte, a type byte, fixed-width fields and an optional payload. */
public final class FrameCodec {
  public static final int VERSION = 1;

  private static final int EXTENDED_TIMEOUTS_FLAG = 1;

  private static final int PING = 1;
  private static final int PLACEMENT_REQUEST = 2;
  private static final int BATCH = 3;
  private static final int HEARTBEAT = 4;
  private static final int ROUTES = 5;
  private static final int REGIONAL_ROUTES = 6;

  /** A synonym of {@link #BATCH}: no outcome depends on what a sender asserts. */
  private static final int TIMELY_BATCH = 7;

  private static final int IDENTIFY = 8;
  private static final int EXPORTERS_REQUEST = 9;
  private static final int MEMBERS_REQUEST = 10;
  private static final int TUNNEL = 11;
  private static final int NUMBERED_ROUTES = 16;
  private static final int STANDBY = 80;
  private static final int STATUS = 65;
  private static final int PLACEMENT_REPLY = 66;
  private static final int RECEIPT = 67;
  private static final int RETRY = 68;
  private static final int PONG = 72;
  private static final int REFUSAL = 69;
  private static final int ACKNOWLEDGEMENT = 70;
  private static final int UNKNOWN_DEVICES = 71;
  private static final int IDENTITY = 73;
  private static final int EXPORTERS = 74;
  private static final int MEMBERS = 75;
  private static final int BATCH_HEADER_BYTES = 2 + 4 * Long.BYTES + Integer.BYTES;
  private static final byte[] NO_PAYLOAD = {};

  private FrameCodec() {}

  /** Sends {@code frame} without copying its payload. */
  public static void send(Connection connection, Frame frame) {
    BinaryWriter header = new BinaryWriter(48).writeByte(VERSION);
    writeHeader(frame, header);
    connection.send(header.toByteArray(), getPayload(frame));
  }

  public static byte[] encode(Frame frame) {
    BinaryWriter writer = new BinaryWriter().writeByte(VERSION);
    writeHeader(frame, writer);
    byte[] payload = getPayload(frame);
    return writer.writeRaw(payload, 0, payload.length).toByteArray();
  }

  /** Throws {@link InvalidInputException} for an unknown version or type, or a truncated frame. */
  public static Frame decode(byte[] data) {
    BinaryReader reader = new BinaryReader(data).requireVersion("ingest frame", VERSION);
    int type = reader.readByte();
    return switch (type) {
      case PING ->
          reader.getRemaining() < Long.BYTES ? new Ping() : new Frame.TimedPing(reader.readLong());
      case PONG -> new Frame.Pong(reader.readLong());
      case IDENTIFY ->
          new Frame.Identify(reader.getRemaining() < Long.BYTES ? 0 : reader.readLong());
      case IDENTITY ->
          new Frame.Identity(
              reader.readLong(), reader.readLong(), reader.readBoolean(), reader.readString());
      case EXPORTERS_REQUEST -> new Frame.ExportersRequest(reader.readLong());
      case MEMBERS_REQUEST -> new Frame.MembersRequest();
      case TUNNEL -> new Frame.Tunnel(reader.readString());
      case MEMBERS ->
          new Frame.Members(
              reader.readLong(),
              reader.readString(),
              reader.readList(_ -> Endpoint.parse(reader.readString())));
      case EXPORTERS -> readExporters(reader);
      case PLACEMENT_REQUEST -> new PlacementRequest();
      case BATCH, TIMELY_BATCH -> readBatch(reader, () -> copyPayload(data, reader));
      case HEARTBEAT ->
          new Heartbeat(
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              decodeEnum(SenderState.values(), reader.readByte()),
              reader.readList(BinaryReader::readInt),
              reader.getRemaining() == 0 ? Frame.NO_NODE : reader.readInt(),
              readLiveWatermarkMs(reader),
              reader.getRemaining() > 0 && (reader.readByte() & EXTENDED_TIMEOUTS_FLAG) != 0,
              reader.getRemaining() > 0 ? reader.readString() : SenderNames.NONE);
      case ROUTES, REGIONAL_ROUTES ->
          new Routes(
              reader.readLong(),
              type == ROUTES ? List.of() : reader.readList(BinaryReader::readString),
              decodeEnum(RouteEncoding.values(), reader.readByte()),
              copyPayload(data, reader));
      case NUMBERED_ROUTES -> {
        long requestId = reader.readLong();
        WriterStamp stamp = WriterStamp.readFrom(reader);
        yield new Routes(
            requestId,
            reader.readList(BinaryReader::readString),
            decodeEnum(RouteEncoding.values(), reader.readByte()),
            copyPayload(data, reader),
            stamp);
      }
      case STANDBY -> new Frame.Standby(reader.readLong(), WriterStatus.readFrom(reader));
      case STATUS ->
          new Status(
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              reader.readLong(),
              reader.getRemaining() == 0 ? List.of() : reader.readList(SkippedSpan::readFrom),
              reader.getRemaining() == 0 ? FlowMessage.COMPATIBLE_VERSION : reader.readByte());
      case PLACEMENT_REPLY -> new PlacementReply(Placement.readFrom(reader));
      case UNKNOWN_DEVICES -> new Frame.UnknownDevices(reader.readList(BinaryReader::readString));
      case RECEIPT -> new Receipt(reader.readLong());
      case RETRY -> new Retry(reader.readLong());
      case REFUSAL ->
          new Refusal(
              reader.readLong(), new String(copyPayload(data, reader), StandardCharsets.UTF_8));
      case ACKNOWLEDGEMENT -> new Acknowledgement(reader.readLong(), copyPayload(data, reader));
      default -> throw new InvalidInputException("unknown ingest frame type " + type);
    };
  }

  /** Returns arrays for a frame from a sender, with which a batch is decoded without a copy. */
  public static byte[][] allocateParts(int frameSize) {
    return frameSize <= BATCH_HEADER_BYTES
        ? new byte[][] {new byte[frameSize]}
        : new byte[][] {new byte[BATCH_HEADER_BYTES], new byte[frameSize - BATCH_HEADER_BYTES]};
  }

  /** Like {@link #decode}. A batch takes over its messages if they are a part of their own. */
  public static Frame decodeParts(byte[][] parts) {
    if (parts.length == 2 && parts[0].length == BATCH_HEADER_BYTES) {
      BinaryReader header = new BinaryReader(parts[0]);
      if (header.readByte() == VERSION && header.readByte() == BATCH) {
        return readBatch(header, () -> parts[1]);
      }
    }
    return decode(Connection.joinParts(parts));
  }

  private static Batch readBatch(BinaryReader header, Supplier<byte[]> messages) {
    return new Batch(
        header.readLong(),
        header.readLong(),
        header.readLong(),
        header.readLong(),
        header.readInt(),
        messages.get());
  }

  private static void writeHeader(Frame frame, BinaryWriter header) {
    switch (frame) {
      case Ping _ -> header.writeByte(PING);
      case Frame.Identify(long senderId) when senderId != 0 ->
          header.writeByte(IDENTIFY).writeLong(senderId);
      case Frame.Identify _ -> header.writeByte(IDENTIFY);
      case Frame.Identity identity ->
          header
              .writeByte(IDENTITY)
              .writeLong(identity.historyId())
              .writeLong(identity.wallClockMs())
              .writeBoolean(identity.isReady())
              .writeString(identity.clusterId());
      case Frame.MembersRequest _ -> header.writeByte(MEMBERS_REQUEST);
      case Frame.Tunnel tunnel -> header.writeByte(TUNNEL).writeString(tunnel.ingestAddress());
      case Frame.Members members ->
          header
              .writeByte(MEMBERS)
              .writeLong(members.historyId())
              .writeString(members.clusterId())
              .writeList(
                  members.httpAddresses(),
                  (address, writer) -> writer.writeString(address.toString()));
      case Frame.ExportersRequest request ->
          header.writeByte(EXPORTERS_REQUEST).writeLong(request.knownVersion());
      case Frame.Exporters exporters ->
          header
              .writeByte(EXPORTERS)
              .writeLong(exporters.version())
              .writeList(
                  exporters.fromMsByExporter().entrySet(),
                  (entry, writer) ->
                      Placement.writeAddress(entry.getKey(), writer).writeLong(entry.getValue()));
      case PlacementRequest _ -> header.writeByte(PLACEMENT_REQUEST);
      case Batch batch ->
          header
              .writeByte(BATCH)
              .writeLong(batch.requestId())
              .writeLong(batch.senderId())
              .writeLong(batch.attempt())
              .writeLong(batch.windowStartMs())
              .writeInt(batch.shardIndex());
      case Frame.TimedPing ping -> header.writeByte(PING).writeLong(ping.token());
      case Frame.Pong pong -> header.writeByte(PONG).writeLong(pong.token());
      case Heartbeat heartbeat -> {
        header
            .writeByte(HEARTBEAT)
            .writeLong(heartbeat.senderId())
            .writeLong(heartbeat.attempt())
            .writeLong(heartbeat.firstWindowMs())
            .writeLong(heartbeat.watermarkMs())
            .writeByte(encodeEnum(heartbeat.state()))
            .writeList(
                heartbeat.unreachableNodeIndexes(), (index, writer) -> writer.writeInt(index));
        boolean hasFlags = heartbeat.hasExtendedTimeouts() || !heartbeat.name().isEmpty();
        if (heartbeat.liveWatermarkMs() != Frame.NO_TIME || hasFlags) {
          header
              .writeInt(heartbeat.nearestNodeIndex())
              .writeLong(Frame.NO_TIME)
              .writeLong(heartbeat.liveWatermarkMs());
        } else if (heartbeat.nearestNodeIndex() != Frame.NO_NODE) {
          header.writeInt(heartbeat.nearestNodeIndex());
        }
        if (hasFlags) {
          header.writeByte(heartbeat.hasExtendedTimeouts() ? EXTENDED_TIMEOUTS_FLAG : 0);
        }
        if (!heartbeat.name().isEmpty()) {
          header.writeString(heartbeat.name());
        }
      }
      case Routes routes -> {
        WriterStamp stamp = routes.stamp();
        int plainType = routes.regions().isEmpty() ? ROUTES : REGIONAL_ROUTES;
        header.writeByte(stamp == null ? plainType : NUMBERED_ROUTES).writeLong(routes.requestId());
        if (stamp != null) {
          stamp.writeTo(header);
        }
        if (stamp != null || plainType == REGIONAL_ROUTES) {
          header.writeList(routes.regions(), (region, writer) -> writer.writeString(region));
        }
        header.writeByte(encodeEnum(routes.encoding()));
      }
      case Frame.Standby standby ->
          standby.status().writeTo(header.writeByte(STANDBY).writeLong(standby.requestId()));
      case Frame.UnknownDevices devices ->
          header
              .writeByte(UNKNOWN_DEVICES)
              .writeList(devices.names(), (name, writer) -> writer.writeString(name));
      case Status status -> {
        header
            .writeByte(STATUS)
            .writeLong(status.attempt())
            .writeLong(status.committedMs())
            .writeLong(status.acceptBeforeMs())
            .writeLong(status.routeMarginMs());
        boolean statesVersion = status.maxMessageVersion() != FlowMessage.COMPATIBLE_VERSION;
        if (statesVersion || !status.skippedSpans().isEmpty()) {
          header.writeList(status.skippedSpans(), SkippedSpan::writeTo);
        }
        if (statesVersion) {
          header.writeByte(status.maxMessageVersion());
        }
      }
      case PlacementReply _ -> header.writeByte(PLACEMENT_REPLY);
      case Receipt receipt -> header.writeByte(RECEIPT).writeLong(receipt.requestId());
      case Retry retry -> header.writeByte(RETRY).writeLong(retry.requestId());
      case Refusal refusal -> header.writeByte(REFUSAL).writeLong(refusal.requestId());
      case Acknowledgement acknowledgement ->
          header.writeByte(ACKNOWLEDGEMENT).writeLong(acknowledgement.requestId());
    }
  }

  /** The field follows 8 reserved bytes, in which earlier senders state an export time. */
  private static long readLiveWatermarkMs(BinaryReader reader) {
    reader.skipBytes(Math.min(Long.BYTES, reader.getRemaining()));
    return reader.getRemaining() == 0 ? Frame.NO_TIME : reader.readLong();
  }

  private static Frame.Exporters readExporters(BinaryReader reader) {
    Frame.Exporters exporters = new Frame.Exporters(reader.readLong(), new LinkedHashMap<>());
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      exporters.fromMsByExporter().put(Placement.readAddress(reader), reader.readLong());
    }
    return exporters;
  }

  private static byte[] getPayload(Frame frame) {
    return switch (frame) {
      case Batch batch -> batch.messages();
      case Routes routes -> routes.content();
      case PlacementReply reply -> reply.placement().getEncoded();
      case Refusal refusal -> refusal.reason().getBytes(StandardCharsets.UTF_8);
      case Acknowledgement acknowledgement -> acknowledgement.outcomes();
      default -> NO_PAYLOAD;
    };
  }

  private static byte[] copyPayload(byte[] data, BinaryReader reader) {
    return Arrays.copyOfRange(data, reader.getPosition(), data.length);
  }

  @SuppressWarnings("EnumOrdinal") // The enums document their order; FrameCodecTest pins it.
  static byte encodeEnum(Enum<?> value) {
    return (byte) value.ordinal();
  }

  static <T extends Enum<T>> T decodeEnum(T[] values, int code) {
    if (code < 0 || code >= values.length) {
      throw new InvalidInputException(
          "unknown " + values[0].getDeclaringClass().getSimpleName() + " code " + code);
    }
    return values[code];
  }
}
