package io.waveline.flow;

import io.waveline.common.IpAddress;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** Builds export datagrams and packets byte by byte, independently of the encoders. */
public final class Wire {
  public static final long NOW_SECONDS = 1_799_000_000;
  public static final long NOW_MS = NOW_SECONDS * 1000;
  public static final long NOW_US = NOW_MS * 1000;
  public static final IpAddress EXPORTER = IpAddress.parse("192.0.2.7");
  public static final int PORT = 40_000;

  private Wire() {}

  public static byte[] concat(byte[]... parts) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(output::writeBytes);
    return output.toByteArray();
  }

  /** Encodes each value as a big-endian integer of {@code width} bytes. */
  public static byte[] encode(int width, long... values) {
    byte[] bytes = new byte[width * values.length];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) (values[index / width] >>> (8 * (width - 1 - index % width)));
    }
    return bytes;
  }

  public static byte[] encodeAddress(String literal) {
    return IpAddress.parse(literal).toInetAddress().getAddress();
  }

  public static byte[] buildSet(int id, byte[]... parts) {
    byte[] body = concat(parts);
    return concat(encode(2, id, 4 + body.length), body);
  }

  public static byte[] buildIpfixTemplate(int id, long... elementsAndLengths) {
    return buildSet(2, encode(2, id, elementsAndLengths.length / 2), encode(2, elementsAndLengths));
  }

  /** The first field is the scope. */
  public static byte[] buildIpfixOptionsTemplate(int id, long... elementsAndLengths) {
    return buildSet(
        3, encode(2, id, elementsAndLengths.length / 2, 1), encode(2, elementsAndLengths));
  }

  public static byte[] buildNetflow9Template(int id, long... typesAndLengths) {
    return buildSet(0, encode(2, id, typesAndLengths.length / 2), encode(2, typesAndLengths));
  }

  public static byte[] buildIpfix(byte[]... sets) {
    return buildIpfix(NOW_SECONDS, 0, 0, sets);
  }

  public static byte[] buildIpfix(long seconds, long sequence, long domain, byte[]... sets) {
    byte[] body = concat(sets);
    return concat(encode(2, 10, 16 + body.length), encode(4, seconds, sequence, domain), body);
  }

  public static byte[] buildNetflow9(long uptimeMs, byte[]... sets) {
    return concat(encode(2, 9, 1), encode(4, uptimeMs, NOW_SECONDS, 7, 0), concat(sets));
  }

  public static byte[] buildSflow(byte[]... samples) {
    return concat(encode(4, 5, 1, 0x0a000001, 3, 77, 1000, samples.length), concat(samples));
  }

  /** Builds an sFlow sample or flow record: type, length and a body padded to 4 bytes. */
  public static byte[] buildSflowStructure(int type, byte[]... parts) {
    byte[] body = concat(parts);
    int length = (body.length + 3) & ~3;
    return concat(encode(4, type, length), Arrays.copyOf(body, length));
  }

  public static byte[] buildEthernet(int etherType, byte[]... payload) {
    return concat(new byte[12], encode(2, etherType), concat(payload));
  }

  public static byte[] buildIpv4(int protocol, int fragmentField, byte[] payload) {
    return concat(
        encode(2, 0x4500, 20 + payload.length, 1234, fragmentField, 64 << 8 | protocol, 0),
        encodeAddress(EXPORTER.toString()),
        encodeAddress("192.0.2.1"),
        payload);
  }

  public static byte[] buildIpv6(int nextHeader, byte[] payload) {
    return concat(
        encode(2, 0x6000, 0, payload.length, nextHeader << 8 | 64),
        encodeAddress("2001:db8::7"),
        encodeAddress("2001:db8::1"),
        payload);
  }

  public static byte[] buildUdp(int destinationPort, byte[] payload) {
    return concat(encode(2, PORT, destinationPort, 8 + payload.length, 0), payload);
  }

  public static byte[] buildPcap(int linkType, byte[]... frames) {
    byte[] file = encode(4, 0xa1b2c3d4L, 0x00020004, 0, 0, 65535, linkType);
    for (byte[] frame : frames) {
      file = concat(file, encode(4, NOW_SECONDS, 5, frame.length, frame.length), frame);
    }
    return file;
  }

  /** Builds a big-endian section with one nanosecond Ethernet interface and an unknown block. */
  public static byte[] buildPcapng(byte[] frame) {
    int paddedLength = (frame.length + 3) & ~3;
    return concat(
        encode(4, 0x0a0d0d0a, 28, 0x1a2b3c4d, 0x00010000, -1, -1, 28),
        encode(4, 1, 32, 0x00010000, 65535, 0x00090001, 0x09000000, 0, 32),
        encode(4, 0xbad, 16, 0, 16),
        encode(4, 6, 32 + paddedLength, 0),
        encode(8, NOW_US * 1000 + 5_900),
        encode(4, frame.length, frame.length),
        Arrays.copyOf(frame, paddedLength),
        encode(4, 32 + paddedLength));
  }

  public static Datagram createDatagram(long captureTimeUs, byte[] payload) {
    Datagram datagram = new Datagram().setSource(EXPORTER, PORT);
    datagram.captureTimeUs = captureTimeUs;
    return datagram.setPayload(payload, 0, payload.length);
  }
}
