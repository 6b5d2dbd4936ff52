package io.waveline.server.http;

import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.javalin.http.UploadedFile;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads parameters and bodies. Invalid ones are answered with 400, oversized ones with 413. */
final class Requests {
  /** The end of the year 9999. */
  static final long MAX_TIME_MS = 253_402_300_800_000L;

  static final int MAX_JSON_BYTES = 64 << 10;

  private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private Requests() {}

  /** Javalin drops a parameter that it cannot decode, which would select its default. */
  static void requireValidQuery(Context context) {
    try {
      var _ =
          URLDecoder.decode(
              Objects.requireNonNullElse(context.queryString(), ""), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException failure) {
      throw new InvalidInputException(
          "the query has invalid percent-encoding: " + context.queryString());
    }
  }

  /** An empty parameter counts as absent. */
  static long getLong(Context context, String name, long defaultValue, long minimum, long maximum) {
    String text = context.queryParam(name);
    return text == null || text.isEmpty() ? defaultValue : parseLong(name, text, minimum, maximum);
  }

  static boolean getBoolean(Context context, String name) {
    String text = context.queryParam(name);
    return switch (text == null ? "" : text) {
      case "true" -> true;
      case "false", "" -> false;
      default ->
          throw new InvalidInputException(name + " must be true or false, got '" + text + "'");
    };
  }

  static long getTimeMs(Context context, String name, long defaultValue) {
    return getLong(context, name, defaultValue, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  static String requireParameter(Context context, String name) {
    String text = context.queryParam(name);
    if (text == null || text.isEmpty()) {
      throw new InvalidInputException("the parameter " + name + " is required");
    }
    return text;
  }

  static long parseLong(String name, String text, long minimum, long maximum) {
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException failure) {
      throw new InvalidInputException(name + " must be an integer, got '" + text + "'");
    }
    if (value < minimum || value > maximum) {
      throw new InvalidInputException(
          "%s must be between %d and %d, got %d".formatted(name, minimum, maximum, value));
    }
    return value;
  }

  /** Parses a small JSON or YAML body with the checks of a configuration file. */
  static <T> T readBody(Context context, Class<T> type) throws IOException {
    return Yaml.parse("request body", openBody(context, MAX_JSON_BYTES).readAllBytes(), type);
  }

  /** Returns {@code id}, which a client has chosen so that it can repeat its request. */
  static String requireValidId(String id) {
    if (!ID_PATTERN.matcher(id).matches()) {
      throw new InvalidInputException("id must match " + ID_PATTERN + ", got '" + id + "'");
    }
    return id;
  }

  static @Nullable UploadedFile findUploadedFile(Context context, String name) {
    try {
      return context.uploadedFile(name);
    } catch (Exception malformed) {
      // Javalin's Kotlin code throws the servlet API's checked exceptions undeclared.
      throw new InvalidInputException("invalid multipart/form-data: " + malformed.getMessage());
    }
  }

  static void requireMaxLength(Context context, long maxBytes) {
    if (context.req().getContentLengthLong() > maxBytes) {
      throw createSizeError(maxBytes);
    }
  }

  /** Returns the body, limited also when its length was not declared. */
  static InputStream openBody(Context context, long maxBytes) {
    requireMaxLength(context, maxBytes);
    return new FilterInputStream(context.bodyInputStream()) {
      private long byteCount;

      @Override
      public int read() throws IOException {
        int value = super.read();
        countBytes(value < 0 ? 0 : 1);
        return value;
      }

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        countBytes(Math.max(0, count));
        return count;
      }

      private void countBytes(int count) {
        byteCount += count;
        if (byteCount > maxBytes) {
          throw createSizeError(maxBytes);
        }
      }
    };
  }

  private static ContentTooLargeResponse createSizeError(long maxBytes) {
    return new ContentTooLargeResponse(
        "the request body exceeds the limit of " + maxBytes + " bytes");
  }
}
