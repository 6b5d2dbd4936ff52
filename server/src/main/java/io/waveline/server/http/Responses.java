package io.waveline.server.http;

import io.javalin.http.Context;
import io.waveline.common.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Function;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteFeature;

/** Writes JSON and JSON lines. */
final class Responses {
  private static final String JSON_LINES = "application/x-ndjson";
  private static final int CHUNK_SIZE = 240;
  private static final int BUFFER_BYTES = 64 << 10;

  private Responses() {}

  /** Supplies consecutive parts of a long result. */
  interface ChunkSource<T> {
    /** Returns up to {@code limit} entries after {@code last}, which is null at the start. */
    List<T> loadChunk(@Nullable T last, int limit);
  }

  /** The state marks an absent time with the smallest long, which JSON leaves out. */
  static @Nullable Long toNullableTimeMs(long timeMs) {
    return timeMs == Long.MIN_VALUE ? null : timeMs;
  }

  static void sendJson(Context context, Object value) {
    context.contentType("application/json").result(Json.MAPPER.writeValueAsString(value) + "\n");
  }

  /** Like {@link #sendJson}, in bounded memory, for a value whose text can be megabytes long. */
  static void streamJson(Context context, Object value) throws IOException {
    OutputStream output = openOutput(context.contentType("application/json"));
    Json.MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET).writeValue(output, value);
    output.write('\n');
    output.flush();
  }

  private static OutputStream openOutput(Context context) {
    ScanLimiter.finishScan(context);
    // Javalin decides on compression by the size of the first write.
    return new BufferedOutputStream(context.outputStream(), BUFFER_BYTES);
  }

  static void sendLines(Context context, List<?> values) throws IOException {
    writeLines(context, values, Json.MAPPER::writeValueAsBytes);
  }

  private static <T> void writeLines(Context context, List<T> values, Function<T, byte[]> toJson)
      throws IOException {
    OutputStream lines = openOutput(context.contentType(JSON_LINES));
    for (T value : values) {
      lines.write(toJson.apply(value));
      lines.write('\n');
    }
    lines.flush();
  }

  /**
   * Sends up to {@code limit} entries in bounded memory. If a later chunk fails to load, the
   * connection is aborted, so that the client cannot take a prefix for the whole result.
   */
  static <T> void streamLines(
      Context context, long limit, Function<T, byte[]> toJson, ChunkSource<T> source)
      throws IOException {
    List<T> chunk = source.loadChunk(null, (int) Math.min(limit, CHUNK_SIZE));
    writeLines(context, chunk, toJson);
    try {
      for (long remaining = limit - chunk.size();
          remaining > 0 && chunk.size() == CHUNK_SIZE;
          remaining -= chunk.size()) {
        chunk = source.loadChunk(chunk.getLast(), (int) Math.min(remaining, CHUNK_SIZE));
        writeLines(context, chunk, toJson);
      }
    } catch (RuntimeException failure) {
      ServletContextRequest.getServletContextRequest(context.req())
          .getServletChannel()
          .abort(failure);
    }
  }
}
