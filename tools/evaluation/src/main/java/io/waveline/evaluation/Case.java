package io.waveline.evaluation;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import io.waveline.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A scenario that is run over seeds.
 *
 * @param content the scenario file
 */
public record Case(String suite, String name, byte[] content) {
  private static final String CUSTOM_SUITE = "custom";

  /** The case with which another is compared, and whose seeds that one takes. */
  private static final Map<String, String> CONTROL_CASES = Map.of("mixed-vendors", "one-vendor");

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Expectations(@Nullable List<ErrorKind> forbiddenErrors) {}

  /** Returns the cases of a suite, one built-in case, a built-in scenario or a scenario file. */
  public static List<Case> resolve(String selector) throws IOException {
    List<Case> builtIn = loadBuiltIn();
    List<Case> matches =
        builtIn.stream()
            .filter(entry -> entry.suite.equals(selector) || entry.name.equals(selector))
            .toList();
    if (!matches.isEmpty()) {
      return matches;
    }
    if (!ScenarioLoader.BUILT_IN_NAMES.contains(selector)
        && !Files.isRegularFile(Path.of(selector))) {
      throw new InvalidInputException(
          "%s: not a file, a suite %s, a case %s or a scenario %s"
              .formatted(
                  selector,
                  builtIn.stream().map(Case::suite).distinct().toList(),
                  builtIn.stream().map(Case::name).toList(),
                  ScenarioLoader.BUILT_IN_NAMES));
    }
    byte[] content = ScenarioLoader.readContent(selector);
    ScenarioLoader.parse(selector, content, 0, Map.of());
    String name = Path.of(selector).getFileName().toString().replaceFirst("\\.ya?ml$", "");
    return List.of(new Case(CUSTOM_SUITE, name, content));
  }

  /**
   * Returns the kinds of error that the scenario's key {@code forbidden_errors} lists. Without the
   * key, those are false alarms and false confirmations.
   */
  public List<ErrorKind> readForbiddenErrors() {
    return Objects.requireNonNullElse(
        Yaml.parse(name, content, Expectations.class).forbiddenErrors(),
        List.of(ErrorKind.FALSE_ALARM, ErrorKind.FALSE_CONFIRMATION));
  }

  /**
   * Cases get different seeds, and hence different fabrics, for the same index, unless they are
   * compared.
   */
  public long getSeed(long seedIndex) {
    return 1000 * seedIndex
        + Math.floorMod(CONTROL_CASES.getOrDefault(name, name).hashCode(), 1000);
  }

  private static List<Case> loadBuiltIn() throws IOException {
    JsonNode suites;
    try (InputStream input = Case.class.getResourceAsStream("suites.yaml")) {
      suites =
          Yaml.parse("suites.yaml", Objects.requireNonNull(input).readAllBytes(), JsonNode.class);
    }
    List<Case> cases = new ArrayList<>();
    for (Map.Entry<String, JsonNode> suite : suites.get("suites").properties()) {
      for (Map.Entry<String, JsonNode> entry : suite.getValue().properties()) {
        ObjectNode scenario =
            Yaml.MAPPER.createObjectNode().put("version", 1).put("extends", "random");
        scenario.setAll(entry.getValue().asObject());
        if (scenario.path("events").isString()) {
          scenario.set(
              "events", suites.get("event_lists").required(scenario.get("events").asString()));
        }
        cases.add(
            new Case(suite.getKey(), entry.getKey(), Yaml.MAPPER.writeValueAsBytes(scenario)));
      }
    }
    return cases;
  }
}
