package io.waveline.consensus.peer;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries frames beyond {@link Connection#MAX_FRAME_BYTES} over one connection, as a series of
 * {@link Frames#FRAGMENT} frames that ends with an empty one.
 */
final class FrameSplitter {
  private static final int FRAGMENT_BYTES = 16 << 20;
  private static final int MAX_JOINED_BYTES = 1 << 30;
  private static final byte[] FRAGMENT_HEADER = {Frames.FRAGMENT};

  private final Connection connection;
  private final List<byte[]> fragments = new ArrayList<>();

  FrameSplitter(Connection connection) {
    this.connection = connection;
  }

  void sendFrame(byte[]... parts) {
    if (Frames.getLength(parts) <= Connection.MAX_FRAME_BYTES) {
      connection.send(parts);
      return;
    }
    for (byte[] part : parts) {
      for (int start = 0; start < part.length; start += FRAGMENT_BYTES) {
        connection.send(
            FRAGMENT_HEADER,
            Arrays.copyOfRange(part, start, Math.min(part.length, start + FRAGMENT_BYTES)));
      }
    }
    connection.send(FRAGMENT_HEADER);
  }

  /** Returns the frame that {@code received} is or completes, or null if fragments follow. */
  byte @Nullable [] joinFrame(byte[] received) {
    if (received.length == 0 || received[0] != Frames.FRAGMENT) {
      return received;
    }
    if (received.length == FRAGMENT_HEADER.length) {
      byte[] frame = Frames.concatenate(fragments.toArray(byte[][]::new));
      fragments.clear();
      return frame;
    }
    fragments.add(Arrays.copyOfRange(received, FRAGMENT_HEADER.length, received.length));
    if (fragments.stream().mapToLong(fragment -> fragment.length).sum() > MAX_JOINED_BYTES) {
      throw new InvalidInputException("a peer's message exceeds " + MAX_JOINED_BYTES + " bytes");
    }
    return null;
  }
}
