package io.waveline.connectors.inventory;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets the columns that a source does not know, or drops rows.
 *
 * @param match for each column, a regular expression that must match the whole field
 */
record RowRule(
    @Nullable Map<String, Pattern> match,
    @Nullable Map<String, String> set,
    @Nullable Boolean drop) {
  RowRule {
    if ((set != null) == Boolean.TRUE.equals(drop)) {
      throw new IllegalArgumentException("a rule needs either 'set' or 'drop: true'");
    }
    if (match != null && match.values().stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException(
          "each column under 'match' needs a regular expression; write '' for an empty field");
    }
  }

  /** Applies {@code rules} in order, so each sees the result of those before it. */
  static List<Row> applyRules(@Nullable List<RowRule> rules, Stream<Row> rows) {
    for (RowRule rule : Objects.requireNonNullElse(rules, List.<RowRule>of())) {
      rows = rows.flatMap(row -> rule.applyTo(row).stream());
    }
    return rows.toList();
  }

  /**
   * Refuses a column outside {@code knownColumns}, which the reader of the CSV file would ignore.
   */
  void requireColumns(List<String> knownColumns) {
    Stream.concat(Stream.ofNullable(match), Stream.ofNullable(set))
        .flatMap(fields -> fields.keySet().stream())
        .filter(column -> !knownColumns.contains(column))
        .findFirst()
        .ifPresent(
            column -> {
              throw new IllegalArgumentException(
                  "a rule has the unknown column '"
                      + column
                      + "'; expected one of "
                      + knownColumns);
            });
  }

  private Optional<Row> applyTo(Row row) {
    if (match != null
        && !match.entrySet().stream()
            .allMatch(entry -> entry.getValue().matcher(row.get(entry.getKey())).matches())) {
      return Optional.of(row);
    }
    return Optional.ofNullable(set).map(row::withFields);
  }
}
