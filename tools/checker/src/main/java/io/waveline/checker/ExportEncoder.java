package io.waveline.checker;

import io.waveline.checker.Workload.Export;
import io.waveline.checker.Workload.Flow;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/** Encodes an export as an IPFIX datagram, as that datagram's normalized message, or as sFlow. */
final class ExportEncoder {
  static final short SOURCE_PORT = 23_999;
  private static final int DOMAIN = 1;
  private static final short TEMPLATE_ID = 256;
  private static final byte TCP = 6;
  private static final byte TCP_FLAGS = 0x1b;
  private static final long MILLISECOND_UNIT = 2L << 30;
  private static final int RECORD_BYTES = 42;
  private static final int FIELD_COUNT = 13;
  private static final int BYTES_AROUND_BITS = 40 + FIELD_COUNT + 12;

  /** Pairs of information element and length. */
  private static final short[] TEMPLATE = {
    8, 4, 12, 4, 7, 2, 11, 2, 4, 1, 6, 1, 1, 4, 2, 4, 152, 8, 153, 8, 10, 2, 14, 2
  };

  private ExportEncoder() {}

  static byte[] encodeDatagram(Export export) {
    return encodeDatagram(export, true);
  }

  static byte[] encodeDatagram(Export export, boolean hasTemplate) {
    int templateSetBytes = hasTemplate ? 8 + 2 * TEMPLATE.length : 0;
    int dataSetBytes = 4 + RECORD_BYTES * export.flows().size();
    ByteBuffer out = ByteBuffer.allocate(16 + templateSetBytes + dataSetBytes);
    out.putShort((short) 10).putShort((short) out.capacity());
    out.putInt((int) (export.timeMs() / 1000)).putInt(export.sequence()).putInt(DOMAIN);
    if (hasTemplate) {
      out.putShort((short) 2).putShort((short) templateSetBytes);
      out.putShort(TEMPLATE_ID).putShort((short) (TEMPLATE.length / 2));
      for (short value : TEMPLATE) {
        out.putShort(value);
      }
    }
    out.putShort(TEMPLATE_ID).putShort((short) dataSetBytes);
    for (Flow flow : export.flows()) {
      out.putInt(Fabric.getHostAddress(flow.source()));
      out.putInt(Fabric.getHostAddress(flow.destination()));
      out.putShort((short) flow.sourcePort()).putShort((short) flow.port());
      out.put(TCP).put(TCP_FLAGS).putInt(flow.octets()).putInt(flow.packets());
      out.putLong(flow.startMs()).putLong(flow.endMs());
      out.putShort((short) flow.ingress()).putShort((short) flow.egress());
    }
    return out.array();
  }

  /** Encodes each flow as a flow sample with one record of sampled IPv4 fields. */
  static byte[] encodeSflowDatagram(Export export, int sequence, int uptimeMs) {
    ByteBuffer out = ByteBuffer.allocate(28 + 80 * export.flows().size());
    out.putInt(5).putInt(1).putInt(Fabric.getRackAddress(export.rack())).putInt(0);
    out.putInt(sequence).putInt(uptimeMs).putInt(export.flows().size());
    int sampleSequence = export.sequence();
    for (Flow flow : export.flows()) {
      sampleSequence++;
      out.putInt(1).putInt(72).putInt(sampleSequence).putInt(0).putInt(1).putInt(sampleSequence);
      out.putInt(0).putInt(flow.ingress()).putInt(flow.egress()).putInt(1);
      out.putInt(3).putInt(32).putInt(1_500).putInt(TCP);
      out.putInt(Fabric.getHostAddress(flow.source()))
          .putInt(Fabric.getHostAddress(flow.destination()));
      out.putInt(flow.sourcePort()).putInt(flow.port()).putInt(TCP_FLAGS).putInt(0);
    }
    return out.array();
  }

  static byte[] encodeMessage(Export export) {
    int addressBase = Fabric.getHostAddress(export.flows().getFirst().source());
    long[][] rows =
        export.flows().stream()
            .map(flow -> createRow(flow, addressBase, export.timeMs()))
            .toArray(long[][]::new);
    byte[] widths = new byte[FIELD_COUNT];
    for (long[] row : rows) {
      for (int field = 0; field < row.length; field++) {
        widths[field] = (byte) Math.max(widths[field], getBitLength(row[field]));
      }
    }
    byte[] bits = packBits(rows, widths, export.flows());
    int length = BYTES_AROUND_BITS + bits.length;
    ByteBuffer out = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(2 | length << 8).put((byte) 1).put((byte) 0).putShort(SOURCE_PORT);
    out.putInt(DOMAIN).putInt(export.sequence()).putLong(hashPayload(encodeDatagram(export)));
    putUnsigned(out, export.timeMs(), 6);
    out.putShort((short) rows.length).putShort((short) rows.length).putShort((short) 0);
    out.putInt(Integer.reverseBytes(Fabric.getRackAddress(export.rack())));
    out.put(widths).put(bits).putLong(MILLISECOND_UNIT | TCP << 16 | TCP_FLAGS);
    return out.putInt(Integer.reverseBytes(addressBase)).array();
  }

  private static long[] createRow(Flow flow, int addressBase, long exportTimeMs) {
    long[] numbers = listNumbers(flow);
    return new long[] {
      Fabric.getHostAddress(flow.source()) ^ addressBase,
      Fabric.getHostAddress(flow.destination()) ^ addressBase,
      0,
      2 * (exportTimeMs - flow.endMs()),
      flow.ingress(),
      flow.egress(),
      flow.sourcePort() + 65536L * flow.port(),
      getBitLength(numbers[0] + 1) - 1,
      getBitLength(numbers[1] + 1) - 1,
      getBitLength(numbers[2] + 1) - 1
    };
  }

  private static long[] listNumbers(Flow flow) {
    return new long[] {flow.octets(), flow.packets(), flow.endMs() - flow.startMs()};
  }

  /** Returns the rows and the mantissas, each padded to a whole byte. */
  private static byte[] packBits(long[][] rows, byte[] widths, List<Flow> flows) {
    BitSet bits = new BitSet();
    int position = 0;
    for (long[] row : rows) {
      for (int field = 0; field < row.length; field++) {
        position = setBits(bits, position, row[field], widths[field]);
      }
    }
    position = 8 * Math.ceilDiv(position, 8);
    for (Flow flow : flows) {
      for (long number : listNumbers(flow)) {
        position = setBits(bits, position, number + 1, getBitLength(number + 1) - 1);
      }
    }
    return Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(position, 8));
  }

  private static int setBits(BitSet bits, int position, long value, int width) {
    for (int bit = 0; bit < width; bit++) {
      bits.set(position + bit, (value >>> bit & 1) != 0);
    }
    return position + width;
  }

  private static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static long hashPayload(byte[] payload) {
    int split = payload.length / 16 * 8;
    CRC32C high = new CRC32C();
    high.update(payload, 0, split);
    CRC32C low = new CRC32C();
    low.update(payload, split, payload.length - split);
    return high.getValue() << 32 | low.getValue();
  }

  private static void putUnsigned(ByteBuffer out, long value, int width) {
    for (int i = 0; i < width; i++) {
      out.put((byte) (value >>> (8 * i)));
    }
  }
}
