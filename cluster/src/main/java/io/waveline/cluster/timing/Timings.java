package io.waveline.cluster.timing;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.waveline.cluster.timing.Timing.Stage;
import io.waveline.cluster.timing.Timing.WindowTiming;
import io.waveline.common.InvalidInputException;

/** Operations on the generated messages of {@link Timing}. */
public final class Timings {
  private Timings() {}

  /** Returns the time from the window's watermark to its commit. */
  public static long computeDelayMs(WindowTiming timing) {
    return timing.getStagesList().stream().mapToLong(Stage::getDurationMs).sum();
  }

  public static <T> T parseMessage(Parser<T> parser, byte[] encoded) {
    try {
      return parser.parseFrom(encoded);
    } catch (InvalidProtocolBufferException failure) {
      throw new InvalidInputException("invalid timing message: " + failure.getMessage());
    }
  }
}
