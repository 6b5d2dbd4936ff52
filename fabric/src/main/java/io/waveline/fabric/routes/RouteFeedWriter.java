package io.waveline.fabric.routes;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.exc.JacksonIOException;

/** Writes routes.jsonl, buffered. The caller keeps the lines in time order. */
public final class RouteFeedWriter implements Closeable, Flushable {
  /** A smaller set is listed in its route's line. */
  private static final int MIN_NAMED_SET_SIZE = 16;

  private final JsonGenerator generator;
  private @Nullable NamedPrefixSets namedSets;

  public RouteFeedWriter(OutputStream output) {
    generator = TimedJsonLines.FACTORY.createGenerator(ObjectWriteContext.empty(), output);
  }

  /** From now on, writes one line for an update of several prefixes instead of one for each. */
  public void usePrefixSets() {
    namedSets = new NamedPrefixSets();
  }

  public void writeUpdate(RouteUpdate update) throws IOException {
    if (update.kind() != RouteUpdate.Kind.ROUTE) {
      throw new IllegalArgumentException("update is the mark " + update + "; expected a route");
    }
    PrefixSet prefixes = update.prefixes();
    if (namedSets == null || prefixes.size() == 1) {
      for (Prefix prefix : prefixes) {
        writeRoute(update, () -> generator.writeStringProperty("prefix", prefix.toString()));
      }
    } else if (prefixes.size() < MIN_NAMED_SET_SIZE) {
      writeRoute(update, () -> writePrefixes("prefixes", prefixes));
    } else {
      Map<String, PrefixSet> definitions = new HashMap<>();
      NamedPrefixSets.Reference reference = namedSets.createReference(prefixes, definitions::put);
      for (Map.Entry<String, PrefixSet> definition : definitions.entrySet()) {
        writeLine(
            update.timeMs(),
            () -> writeSetFields(definition.getKey(), definition.getValue(), PrefixSet.EMPTY));
      }
      writeRoute(
          update, () -> writeSetFields(reference.name(), reference.added(), reference.excluded()));
    }
  }

  private void writeRoute(RouteUpdate update, Runnable prefixWriter) throws IOException {
    writeLine(
        update.timeMs(),
        () -> {
          generator.writeStringProperty("device", update.deviceName());
          prefixWriter.run();
          NextHops nextHops = new NextHops(update.nextHops());
          generator.writeArrayPropertyStart(
              nextHops.isUnknown() ? "possible_next_hops" : "next_hops");
          for (int ifindex : nextHops.listMembers()) {
            generator.writeNumber(Integer.toUnsignedLong(ifindex));
          }
          generator.writeEndArray();
          writeStatedTime(update.timeMs(), update.statedTimeMs());
        });
  }

  private void writeSetFields(String name, PrefixSet added, PrefixSet excluded) {
    generator.writeStringProperty("prefix_set", name);
    writePrefixes("prefixes", added);
    writePrefixes("except", excluded);
  }

  private void writePrefixes(String fieldName, PrefixSet prefixes) {
    if (!prefixes.isEmpty()) {
      generator.writeArrayPropertyStart(fieldName);
      prefixes.forEach(prefix -> generator.writeString(prefix.toString()));
      generator.writeEndArray();
    }
  }

  /** Writes the lines that replace the table of {@code deviceName} with {@code routes}. */
  public void writeSnapshot(
      long timeMs, String deviceName, List<RouteUpdate> routes, boolean isOrderVerified)
      throws IOException {
    writeSnapshot(timeMs, timeMs, deviceName, routes, isOrderVerified);
  }

  /** Like the other overload, for a table that has been in force since {@code statedTimeMs}. */
  public void writeSnapshot(
      long timeMs,
      long statedTimeMs,
      String deviceName,
      List<RouteUpdate> routes,
      boolean isOrderVerified)
      throws IOException {
    writeLine(
        timeMs,
        () -> {
          writeSnapshotFields(deviceName, "begin");
          if (isOrderVerified) {
            generator.writeBooleanProperty("order_verified", true);
          }
        });
    for (RouteUpdate route : routes) {
      writeUpdate(route.withTimes(timeMs, timeMs));
    }
    writeLine(
        timeMs,
        () -> {
          writeSnapshotFields(deviceName, "end");
          writeStatedTime(timeMs, statedTimeMs);
        });
  }

  /** Writes that the routes of {@code deviceName} are unknown until its next snapshot. */
  public void writeUnknown(long timeMs, String deviceName) throws IOException {
    writeLine(
        timeMs,
        () ->
            generator
                .writeStringProperty("device", deviceName)
                .writeBooleanProperty("unknown", true));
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

  private void writeStatedTime(long timeMs, long statedTimeMs) {
    if (statedTimeMs < timeMs) {
      generator.writeNumberProperty("stated_time_ms", statedTimeMs);
    }
  }

  private void writeSnapshotFields(String deviceName, String bound) {
    generator.writeStringProperty("device", deviceName).writeStringProperty("snapshot", bound);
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
