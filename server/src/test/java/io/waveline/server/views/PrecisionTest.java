package io.waveline.server.views;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PrecisionTest {
  private static final Pattern ROW =
      Pattern.compile("^\\| `?(\\w+)`? \\|.*\\| ([\\d.]+)% \\| ([\\d.]+)% \\|$", Pattern.MULTILINE);

  @Test
  void hasTheFiguresOfTheManual() throws IOException {
    String manual = Files.readString(Path.of("../docs/accuracy.md"));
    int start = manual.indexOf("| Published as |");
    Map<String, Precision> documented =
        ROW.matcher(manual.substring(start, manual.indexOf("\n\n", start)))
            .results()
            .collect(
                Collectors.toMap(
                    row -> row.group(1).toLowerCase(Locale.ROOT),
                    row -> new Precision(parsePercent(row.group(2)), parsePercent(row.group(3)))));

    assertThat(Precision.BY_KIND).as("precision.json").isEqualTo(documented);
  }

  private static double parsePercent(String text) {
    return Double.parseDouble(text + "e-2");
  }
}
