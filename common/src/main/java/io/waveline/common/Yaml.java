package io.waveline.common;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.invoke.MethodType;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;

/** Maps YAML files with snake_case keys to records, which validate themselves when constructed. */
public final class Yaml {
  public static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  private Yaml() {}

  /** Reads {@code file}; an error names the file, the line, the key and the cause. */
  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    if (FileChecks.isDirectory(file)) {
      throw new InvalidInputException(file + ": expected a YAML file, got a directory");
    }
    return parse(file.toString(), Files.readAllBytes(file), type);
  }

  /** Jackson's own UTF-8 reader splits surrogate pairs between reads, which fails the scanner. */
  public static JsonParser createParser(byte[] content) {
    return MAPPER.createParser(
        new InputStreamReader(
            new ByteArrayInputStream(content), StandardCharsets.UTF_8.newDecoder()));
  }

  public static <T> T parse(String source, byte[] content, Class<T> type) {
    try (JsonParser parser = createParser(content)) {
      requireNoAlias(source, content);
      T value =
          parser.nextToken() == null
              ? null
              : MAPPER
                  .readerFor(type)
                  .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                  .readValue(parser);
      if (value == null) {
        throw new InvalidInputException(source, 1, "the document is empty");
      }
      if (parser.nextToken() != null) {
        throw new InvalidInputException(
            source,
            parser.currentTokenLocation().getLineNr(),
            "expected one document, found a second");
      }
      return value;
    } catch (JacksonException failure) {
      requireNoKeyWithNoBreakSpace(source, content);
      JsonPointer path = JsonPointer.empty();
      for (JacksonException.Reference step : failure.getPath()) {
        path =
            step.getPropertyName() == null
                ? path.appendIndex(step.getIndex())
                : path.appendProperty(step.getPropertyName());
      }
      throw new InvalidInputException(
          source, findLineNumber(content, path), formatKey(path) + describeFailure(failure));
    }
  }

  /** Such a line is read as text, so the failure is reported for another line or its parent. */
  private static void requireNoKeyWithNoBreakSpace(String source, byte[] content) {
    List<String> lines = new String(content, StandardCharsets.UTF_8).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).matches("[ -]*\\w+:\u00A0.*")) {
        throw new InvalidInputException(
            source, index + 1, "expected a space after the colon, got a no-break space (U+00A0)");
      }
    }
  }

  /** Jackson would read an alias as the name of its anchor. */
  private static void requireNoAlias(String source, byte[] content) {
    try (YAMLParser parser = (YAMLParser) createParser(content)) {
      while (parser.nextToken() != null) {
        if (parser.isCurrentAlias()) {
          throw new InvalidInputException(
              source,
              parser.currentTokenLocation().getLineNr(),
              formatKey(parser.streamReadContext().pathAsPointer())
                  + "aliases are not supported; replace *%s with its value"
                      .formatted(parser.getString()));
        }
      }
    } catch (JacksonException _) {
      // Mapping the document reports the same syntax error, with its key.
    }
  }

  private static String formatKey(JsonPointer path) {
    return path.matches() ? "" : path.toString().substring(1).replace('/', '.') + ": ";
  }

  /** Records are built from buffered tokens, so a failure's own location is not that of its key. */
  private static int findLineNumber(byte[] content, JsonPointer path) {
    try (JsonParser parser = createParser(content)) {
      int lineNumber = 0;
      while (parser.nextToken() != null) {
        if (lineNumber == 0 && parser.streamReadContext().pathAsPointer().equals(path)) {
          lineNumber = parser.currentTokenLocation().getLineNr();
        }
      }
      return Math.max(1, lineNumber);
    } catch (JacksonException syntaxError) {
      return syntaxError.getLocation() == null
          ? 1
          : Math.max(1, syntaxError.getLocation().getLineNr());
    }
  }

  /** Returns the cause of a mapping or syntax error, without the names of classes. */
  public static String describeFailure(JacksonException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException unknown ->
          "unknown key; expected one of " + unknown.getKnownPropertyIds();
      case ValueInstantiationException invalid when invalid.getCause() != null ->
          String.valueOf(invalid.getCause().getMessage());
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "expected "
              + describeType(mismatch.getTargetType())
              + (mismatch instanceof InvalidFormatException invalid
                  ? ", got '" + invalid.getValue() + "'"
                  : "");
      default ->
          failure.getCause() instanceof IllegalArgumentException cause
              ? String.valueOf(cause.getMessage())
              : describeSyntaxError(failure);
    };
  }

  private static String describeSyntaxError(JacksonException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof IOException) {
        return "the text is not valid UTF-8";
      }
    }
    return failure.getOriginalMessage();
  }

  private static String describeType(Class<?> type) {
    Class<?> boxed = MethodType.methodType(type).wrap().returnType();
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    }
    if (Number.class.isAssignableFrom(boxed)) {
      return boxed == Double.class || boxed == Float.class ? "a number" : "an integer";
    }
    if (boxed == Boolean.class) {
      return "true or false";
    }
    if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "a list, such as [a, b]";
    }
    boolean isScalar =
        Stream.of(type.getMethods())
            .anyMatch(method -> method.isAnnotationPresent(JsonValue.class));
    return !isScalar
            && (type.isRecord()
                || Map.class.isAssignableFrom(type)
                || JsonNode.class.isAssignableFrom(type))
        ? "a mapping, such as {key: value}"
        : type == URI.class ? "a URL" : "a string";
  }
}
