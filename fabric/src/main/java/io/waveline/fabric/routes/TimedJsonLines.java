package io.waveline.fabric.routes;

import io.waveline.common.InvalidInputException;
import io.waveline.common.UnixTimes;
import java.io.CharConversionException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;

/**
 * The framing of the route feed and the link event feed: JSON objects with a time_ms, some of which
 * are watermarks. Reading a line never blocks on the next one.
 */
final class TimedJsonLines implements Closeable {
  /** The year 9999. A larger value is a time in microseconds or nanoseconds. */
  private static final long MAX_TIME_MS = 253_402_300_799_999L;

  /** The end of a parser message that names one of its features. */
  private static final Pattern PARSER_ADVICE =
      Pattern.compile("(: enable | \\(not recognized as).*");

  private static final int MAX_STRING_LENGTH = 65_536;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .rootValueSeparator((String) null)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_STRING_LENGTH).build())
          .build();

  private final String sourceName;
  private final InputStream input;
  private @Nullable JsonParser parser;
  private final long precedingLineCount;
  private long lineNumber;
  private long timeMs;
  private boolean isWatermark;

  TimedJsonLines(String sourceName, InputStream input) {
    this(sourceName, input, 0);
  }

  /** {@code input} begins after {@code precedingLineCount} lines of its source. */
  TimedJsonLines(String sourceName, InputStream input, long precedingLineCount) {
    this.sourceName = sourceName;
    this.input = input;
    this.precedingLineCount = precedingLineCount;
    lineNumber = precedingLineCount + 1;
  }

  /**
   * Reads one object, or returns false at the end of the input. {@code fieldReader} gets the name
   * of every other field than time_ms and watermark, with the parser at its value, and may throw
   * {@link IllegalArgumentException}.
   */
  boolean readLine(BiConsumer<String, JsonParser> fieldReader) throws IOException {
    boolean isInsideObject = false;
    try {
      if (parser == null) {
        parser = FACTORY.createParser(ObjectReadContext.empty(), input);
      }
      JsonToken token = parser.nextToken();
      if (token == null) {
        return false;
      }
      isInsideObject = true;
      lineNumber = precedingLineCount + parser.currentTokenLocation().getLineNr();
      if (token != JsonToken.START_OBJECT) {
        throw createError("expected one JSON object per line, found '" + parser.getString() + "'");
      }
      readFields(parser, fieldReader);
      return true;
    } catch (JacksonIOException failure) {
      if (failure.getCause() instanceof CharConversionException) {
        throw createError("invalid JSON: " + failure.getOriginalMessage());
      }
      throw failure.getCause();
    } catch (JacksonException failure) {
      if (!isInsideObject && failure.getLocation() != null) {
        lineNumber = precedingLineCount + failure.getLocation().getLineNr();
      }
      throw createError(
          "invalid JSON: "
              + (failure instanceof UnexpectedEndOfInputException
                  ? "the input ends inside this line's object"
                  : PARSER_ADVICE.matcher(failure.getOriginalMessage()).replaceFirst("")));
    } catch (IllegalArgumentException failure) {
      throw createError(String.valueOf(failure.getMessage()));
    }
  }

  boolean isWatermark() {
    return isWatermark;
  }

  /** Returns the time_ms of the last line. */
  long getTimeMs() {
    return timeMs;
  }

  long getLineNumber() {
    return lineNumber;
  }

  InvalidInputException createError(String cause) {
    return new InvalidInputException(sourceName, lineNumber, cause);
  }

  static String readString(String name, JsonParser parser) {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw createValueError(name, parser, "a string");
    }
    return parser.getString();
  }

  static long readInteger(String name, JsonParser parser, long max) {
    long value = parser.hasToken(JsonToken.VALUE_NUMBER_INT) ? parser.getLongValue() : -1;
    if (value < 0 || value > max) {
      throw createValueError(name, parser, "an integer from 0 to " + max);
    }
    return value;
  }

  static IllegalArgumentException createValueError(
      String name, JsonParser parser, String expected) {
    String quote = parser.hasToken(JsonToken.VALUE_STRING) ? "\"" : "";
    return new IllegalArgumentException(
        name + " is " + quote + parser.getString() + quote + "; expected " + expected);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void readFields(JsonParser json, BiConsumer<String, JsonParser> fieldReader) {
    timeMs = -1;
    isWatermark = false;
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      JsonToken value = json.nextToken();
      if (value == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name) {
        case "time_ms" -> timeMs = readInteger(name, json, MAX_TIME_MS);
        case "watermark" -> {
          if (!value.isBoolean()) {
            throw createValueError(name, json, "true or false");
          }
          isWatermark = value == JsonToken.VALUE_TRUE;
        }
        default -> fieldReader.accept(name, json);
      }
      json.skipChildren();
    }
    if (timeMs < 0) {
      throw createError("time_ms is missing");
    }
    if (UnixTimes.isInSeconds(timeMs)) {
      throw createError("time_ms " + timeMs + " is in seconds; expected Unix milliseconds");
    }
  }
}
