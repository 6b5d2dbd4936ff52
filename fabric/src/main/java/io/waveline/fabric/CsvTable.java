package io.waveline.fabric;

import io.waveline.common.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.dataformat.csv.CsvFactory;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;
import tools.jackson.dataformat.csv.CsvWriteFeature;

/** Streams the rows of a CSV file whose columns are matched by header name. */
final class CsvTable {
  private static final int MAX_FIELD_LENGTH = 65_536;
  private static final int MAX_COLUMN_COUNT = 16_384;
  private static final int SEPARATOR_SEARCH_LENGTH = 4096;
  private static final int MAX_TITLE_ROW_COUNT = 20;

  /**
   * Data frames write an integer column that has empty fields as 7.0. Three zeros could be
   * thousands.
   */
  private static final Pattern ZERO_FRACTION = Pattern.compile("[.,]00?$");

  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[1-9][0-9]{0,2}[.,][0-9]{3}");

  /** Quotes, spaces and a byte order mark around a normalized column name. */
  private static final Pattern NAME_PADDING = Pattern.compile("^[^a-z]+|[^a-z]+$");

  static final CsvFactory FACTORY =
      CsvFactory.builder()
          .enable(CsvReadFeature.TRIM_SPACES)
          .enable(CsvWriteFeature.STRICT_CHECK_FOR_QUOTING)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_FIELD_LENGTH).build())
          .build();

  private final String sourceName;
  private final List<String> columnNames;
  private final List<String> fields = new ArrayList<>();
  private final int[] fieldIndexes;

  private List<String> header = List.of();
  private int lineNumber = 1;

  /** In a file with semicolons or decimal commas, a point could separate thousands. */
  private boolean mayHaveThousandsPoints;

  private @Nullable InvalidInputException ambiguousNumberError;

  private CsvTable(String sourceName, List<String> columnNames, char separator) {
    this.sourceName = sourceName;
    this.mayHaveThousandsPoints = separator == ';';
    this.columnNames = columnNames;
    this.fieldIndexes = new int[columnNames.size()];
  }

  /**
   * Calls {@code rowConsumer} for every row that is not blank. An {@link IllegalArgumentException}
   * from it is reported with the file and the line.
   */
  static void readRows(
      String sourceName,
      InputStream input,
      List<String> columnNames,
      Consumer<CsvTable> rowConsumer)
      throws IOException {

    BufferedInputStream buffered = new BufferedInputStream(input);
    char separator = findSeparator(buffered, columnNames);
    CsvTable table = new CsvTable(sourceName, columnNames, separator);
    CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(separator);
    ObjectReadContext context =
        new ObjectReadContext.Base() {
          @Override
          public CsvSchema getSchema() {
            return schema;
          }
        };
    try (JsonParser parser = FACTORY.createParser(context, buffered)) {
      int columnCount = table.readHeader(parser);
      while (table.readRow(parser)) {
        if (table.fields.size() > columnCount && table.hasValuesFrom(columnCount)) {
          throw new IllegalArgumentException(
              "the row has %d fields but the header has %d; quote fields that contain the separator"
                  .formatted(table.fields.size(), columnCount));
        }
        rowConsumer.accept(table);
      }
    } catch (IllegalArgumentException failure) {
      throw new InvalidInputException(
          sourceName, table.lineNumber, String.valueOf(failure.getMessage()));
    } catch (JacksonException failure) {
      throw new InvalidInputException(
          sourceName, table.lineNumber, "invalid UTF-8 CSV: " + failure.getOriginalMessage());
    }
  }

  int getLineNumber() {
    return lineNumber;
  }

  /** Returns a field of the current row without surrounding spaces; empty if the row omits it. */
  String getText(String columnName) {
    return getField(fieldIndexes[columnNames.indexOf(columnName)]);
  }

  /** Like {@link #getText}, for a column that the header need not have. */
  String getOptionalText(String columnName) {
    return getField(header.indexOf(columnName));
  }

  /** Parses a column that the header need not have; an empty field is false. */
  boolean getOptionalBoolean(String columnName) {
    return switch (getOptionalText(columnName).toLowerCase(Locale.ROOT)) {
      case "true", "yes", "1" -> true;
      case "false", "no", "0", "" -> false;
      default -> throw createFieldError(columnName, "true, false or an empty field");
    };
  }

  private String getField(int fieldIndex) {
    return fieldIndex >= 0 && fieldIndex < fields.size() ? fields.get(fieldIndex) : "";
  }

  long getInteger(String columnName, long min, long max) {
    String text = getOptionalText(columnName);
    try {
      boolean hasFraction = text.indexOf('.') >= 0 || text.indexOf(',') >= 0;
      long value =
          Long.parseLong(hasFraction ? ZERO_FRACTION.matcher(text).replaceFirst("") : text);
      if (value >= min && value <= max) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Reported below, like a value that is out of range.
    }
    throw createFieldError(columnName, "an integer from " + min + " to " + max);
  }

  /** Parses a number with a decimal point or a decimal comma. */
  double getNumber(String columnName, String expected) {
    String text = getText(columnName);
    mayHaveThousandsPoints |= text.indexOf(',') >= 0;
    if (ambiguousNumberError == null && AMBIGUOUS_NUMBER.matcher(text).matches()) {
      ambiguousNumberError =
          new InvalidInputException(
              sourceName,
              lineNumber,
              "%s is '%s'; expected %s or %s0, because the separator could mark thousands or decimals"
                  .formatted(
                      columnName, text, text.replaceAll("[.,]", ""), text.replace(',', '.')));
    }
    if (ambiguousNumberError != null && mayHaveThousandsPoints) {
      throw ambiguousNumberError;
    }
    try {
      // Double.parseDouble would also accept "NaN" and a type suffix, as in "100f".
      return new BigDecimal(text.replace(',', '.')).doubleValue();
    } catch (NumberFormatException _) {
      throw createFieldError(columnName, expected);
    }
  }

  IllegalArgumentException createFieldError(String columnName, String expected) {
    return new IllegalArgumentException(
        columnName + " is '" + getOptionalText(columnName) + "'; expected " + expected);
  }

  /** Returns the comma, semicolon or tab that splits a line into the most column names. */
  private static char findSeparator(BufferedInputStream input, List<String> columnNames)
      throws IOException {
    input.mark(SEPARATOR_SEARCH_LENGTH);
    String start =
        new String(input.readNBytes(SEPARATOR_SEARCH_LENGTH), StandardCharsets.ISO_8859_1);
    input.reset();
    return Stream.of(',', ';', '\t')
        .max(Comparator.comparingLong(separator -> countColumnNames(start, separator, columnNames)))
        .orElseThrow();
  }

  /** Returns the most fields of any line of {@code text} that are column names. */
  private static long countColumnNames(String text, char separator, List<String> columnNames) {
    return normalizeName(text)
        .lines()
        .mapToLong(
            line ->
                Stream.of(line.split(String.valueOf(separator)))
                    .map(field -> NAME_PADDING.matcher(field).replaceAll(""))
                    .filter(columnNames::contains)
                    .count())
        .max()
        .orElse(0);
  }

  private int readHeader(JsonParser parser) {
    if (!readRow(parser)) {
      throw new IllegalArgumentException(
          "the file is empty; expected the header " + String.join(",", columnNames));
    }
    // A title, or the line "sep=;" for Excel, may precede the header.
    int firstLineNumber = lineNumber;
    List<String> firstRow = List.copyOf(fields);
    for (int titleRowCount = 0; !hasColumnNames(); titleRowCount++) {
      if (titleRowCount == MAX_TITLE_ROW_COUNT || !readRow(parser)) {
        lineNumber = firstLineNumber;
        fields.clear();
        fields.addAll(firstRow);
        break;
      }
    }
    header = fields.stream().map(CsvTable::normalizeName).toList();
    for (int column = 0; column < fieldIndexes.length; column++) {
      String name = columnNames.get(column);
      fieldIndexes[column] = header.indexOf(name);
      if (fieldIndexes[column] < 0) {
        throw new IllegalArgumentException(
            ("the header has no column '%s'; expected the" + " header %s, found '%.200s'")
                .formatted(name, String.join(",", columnNames), String.join(",", fields)));
      }
      if (header.lastIndexOf(name) != fieldIndexes[column]) {
        throw new IllegalArgumentException("the header has two columns '" + name + "'");
      }
    }
    return header.size();
  }

  private boolean hasColumnNames() {
    return fields.stream().map(CsvTable::normalizeName).filter(columnNames::contains).count() > 1;
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace(' ', '_');
  }

  private boolean readRow(JsonParser parser) {
    while (parser.nextToken() == JsonToken.START_ARRAY) {
      fields.clear();
      lineNumber = parser.currentLocation().getLineNr();
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
        if (fields.size() == MAX_COLUMN_COUNT) {
          throw new IllegalArgumentException("more than " + MAX_COLUMN_COUNT + " columns");
        }
        // Spreadsheets pad cells with no-break spaces, which strip() keeps.
        fields.add(parser.getString().replace('\u00a0', ' ').strip());
      }
      if (hasValuesFrom(0)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasValuesFrom(int firstFieldIndex) {
    for (int fieldIndex = firstFieldIndex; fieldIndex < fields.size(); fieldIndex++) {
      if (!fields.get(fieldIndex).isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
