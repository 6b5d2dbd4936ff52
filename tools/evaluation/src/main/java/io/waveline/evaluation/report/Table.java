package io.waveline.evaluation.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** A titled table, printed as aligned Markdown and written to JSON as it is. */
public record Table(String title, List<String> columns, List<List<String>> rows) {
  Table(String title, String... columns) {
    this(title, List.of(columns), new ArrayList<>());
  }

  static String formatNumber(String format, double value) {
    return Double.isNaN(value)
        ? ""
        : Double.isInfinite(value) ? "never" : String.format(Locale.ROOT, format, value);
  }

  static <T> String formatShare(List<T> elements, Predicate<T> isCounted) {
    long count = elements.stream().filter(isCounted).count();
    return elements.isEmpty()
        ? ""
        : count
            + "/"
            + elements.size()
            + formatNumber(" (%.1f%%)", 100.0 * count / elements.size());
  }

  void addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(String::valueOf).toList());
  }

  public String formatMarkdown() {
    List<List<String>> lines =
        new ArrayList<>(List.of(columns, columns.stream().map(_ -> "---").toList()));
    lines.addAll(rows);
    int[] widths = new int[columns.size()];
    lines.forEach(
        line ->
            Arrays.setAll(widths, column -> Math.max(widths[column], line.get(column).length())));
    StringBuilder text = new StringBuilder("## " + title + "\n\n");
    for (List<String> line : lines) {
      for (int column = 0; column < widths.length; column++) {
        text.append("| ")
            .append(line.get(column))
            .repeat(' ', widths[column] - line.get(column).length() + 1);
      }
      text.append("|\n");
    }
    return text.toString();
  }
}
