package io.waveline.flow.admission;

import java.io.Closeable;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Passes a finite input to an {@link AdmissionSink}. Every message that reaches the sink lies in
 * the range from the first record's window to the last record's, and the watermark ends at that
 * range's end. The sink runs on the caller's thread.
 */
public interface MessageFeed extends Closeable {
  /**
   * Consumes a part of the input.
   *
   * @return false if none was left; every result has then reached the sink
   */
  boolean advance() throws IOException;

  /**
   * Returns a time such that no message with an earlier export time will follow. It is {@link
   * Long#MIN_VALUE} until the first window is known, and never passes the end of the last window
   * that has a record.
   */
  long getWatermarkMs();

  /** Returns the start of the first record's window, once no earlier record can follow. */
  OptionalLong getFirstWindowStartMs();
}
