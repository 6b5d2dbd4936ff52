package io.waveline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManualTest {
  private static final Path ROOT = Path.of(System.getProperty("waveline.root"));
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  @Test
  void everyRelativeLinkHasItsFileAndHeading() throws IOException {
    List<Path> pages =
        new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
    try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
      files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
    }
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : pages) {
      for (String link : findMatches(RELATIVE_LINK, page)) {
        if (!hasTarget(page, link)) {
          brokenLinks.add(ROOT.relativize(page) + ": " + link);
        }
      }
    }

    assertThat(findMatches(RELATIVE_LINK, pages.getFirst())).contains("docs/install.md");
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void everyAlertRuleHasATroubleshootingEntry() throws IOException {
    String page = Files.readString(ROOT.resolve("docs/troubleshooting.md"));

    assertThat(
            findMatches(
                Pattern.compile("- alert: (\\w+)"),
                ROOT.resolve("deploy/prometheus/waveline.rules.yaml")))
        .isNotEmpty()
        .filteredOn(alert -> !page.contains('`' + alert + '`'))
        .isEmpty();
  }

  private static boolean hasTarget(Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target)
        && (parts.length == 1
            || findMatches(HEADING, target).stream()
                .map(ManualTest::formatAnchor)
                .anyMatch(parts[1]::equals));
  }

  /** Follows GitHub's rule for the anchor of a heading. */
  private static String formatAnchor(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
  }

  /** Returns the first group of each match outside fenced code blocks. */
  private static List<String> findMatches(Pattern pattern, Path file) throws IOException {
    String text = Files.readString(file).replaceAll("(?s)```.*?```", "");
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
