package io.waveline.fabric.routes;

import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.exc.JacksonIOException;

/** Writes routes.jsonl, buffered. The caller keeps the lines in time order. */
public final class RouteFeedWriter implements Closeable, Flushable {
  private final JsonGenerator generator;

  public RouteFeedWriter(OutputStream output) {
    generator = TimedJsonLines.FACTORY.createGenerator(ObjectWriteContext.empty(), output);
  }

  public void writeUpdate(RouteUpdate update) throws IOException {
    writeLine(
        update.timeMs(),
        () -> {
          generator.writeStringProperty("device", update.deviceName());
          generator.writeStringProperty("prefix", update.prefix().toString());
          generator.writeArrayPropertyStart("next_hops");
          for (int ifindex : update.nextHops()) {
            generator.writeNumber(Integer.toUnsignedLong(ifindex));
          }
          generator.writeEndArray();
          if (update.statedTimeMs() < update.timeMs()) {
            generator.writeNumberProperty("stated_time_ms", update.statedTimeMs());
          }
        });
  }

  public void writeWatermark(long timeMs) throws IOException {
    writeLine(timeMs, () -> generator.writeBooleanProperty("watermark", true));
  }

  /** Writes the updates and then the watermark. */
  public void writeBatch(RouteBatch batch) throws IOException {
    for (RouteUpdate update : batch.getUpdates()) {
      writeUpdate(update);
    }
    writeWatermark(batch.getWatermarkMs());
  }

  @Override
  public void flush() throws IOException {
    runOutputAction(generator::flush);
  }

  @Override
  public void close() throws IOException {
    runOutputAction(generator::close);
  }

  private void writeLine(long timeMs, Runnable fieldWriter) throws IOException {
    runOutputAction(
        () -> {
          generator.writeStartObject().writeNumberProperty("time_ms", timeMs);
          fieldWriter.run();
          generator.writeEndObject().writeRaw('\n');
        });
  }

  private static void runOutputAction(Runnable action) throws IOException {
    try {
      action.run();
    } catch (JacksonIOException failure) {
      throw failure.getCause();
    }
  }
}
