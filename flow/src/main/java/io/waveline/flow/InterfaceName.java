package io.waveline.flow;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;

/**
 * The name that a switch reports for one of its interfaces.
 *
 * @param ifindex unsigned
 * @param name 1 to {@link #MAX_LENGTH} characters of ISO 8859-1, which has one for each byte
 */
public record InterfaceName(int ifindex, String name) {
  public static final int MAX_LENGTH = 32;

  /** Returns nothing for an empty or longer name. Exporters pad names with zeros or spaces. */
  public static Optional<InterfaceName> parse(int ifindex, byte[] data, int offset, int limit) {
    String name = readText(data, offset, limit);
    return name.isEmpty() || name.length() > MAX_LENGTH
        ? Optional.empty()
        : Optional.of(new InterfaceName(ifindex, name));
  }

  void encode(BinaryWriter writer) {
    byte[] padded = Arrays.copyOf(name.getBytes(StandardCharsets.ISO_8859_1), MAX_LENGTH);
    writer.writeInt(ifindex).writeRaw(padded, 0, MAX_LENGTH);
  }

  static InterfaceName decode(BinaryReader reader) {
    int ifindex = reader.readInt();
    byte[] padded = new byte[MAX_LENGTH];
    for (int index = 0; index < MAX_LENGTH; index++) {
      padded[index] = (byte) reader.readByte();
    }
    return new InterfaceName(ifindex, readText(padded, 0, MAX_LENGTH));
  }

  private static String readText(byte[] data, int offset, int limit) {
    int end = offset;
    while (end < limit && data[end] != 0) {
      end++;
    }
    return new String(data, offset, end - offset, StandardCharsets.ISO_8859_1).strip();
  }
}
