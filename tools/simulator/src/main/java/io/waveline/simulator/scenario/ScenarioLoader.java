package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.ScenarioTrees.DEFAULTS;
import static io.waveline.simulator.scenario.ScenarioTrees.bindTree;
import static io.waveline.simulator.scenario.ScenarioTrees.mergeTrees;
import static io.waveline.simulator.scenario.ScenarioTrees.parseTree;
import static io.waveline.simulator.scenario.ScenarioTrees.readResource;
import static io.waveline.simulator.scenario.ScenarioTrees.requireList;
import static io.waveline.simulator.scenario.ScenarioTrees.requireMapping;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads a scenario file, merges it over its parent and the defaults, and draws its parameters. */
public final class ScenarioLoader {
  public static final List<String> BUILT_IN_NAMES =
      List.of(
          "tiny",
          "demo",
          "small",
          "medium",
          "wavecrest",
          "wavecrest-bgp",
          "random",
          "cloud",
          "redundant",
          "sampled",
          "sampled-redundant");

  private static final int FORMAT_VERSION = 1;
  private final long seed;

  private ScenarioLoader(long seed) {
    this.seed = seed;
  }

  /**
   * Loads a built-in scenario or a YAML file.
   *
   * @param overrides YAML values by dotted key, such as {@code export.active_timeout_s}
   */
  public static Scenario load(String nameOrPath, long seed, Map<String, String> overrides)
      throws IOException {
    return parse(nameOrPath, readContent(nameOrPath), seed, overrides);
  }

  /** Returns the text of a built-in scenario or a YAML file. */
  public static byte[] readContent(String nameOrPath) throws IOException {
    if (BUILT_IN_NAMES.contains(nameOrPath)) {
      return readResource(nameOrPath);
    }
    if (!Files.isRegularFile(Path.of(nameOrPath))) {
      throw new InvalidInputException(
          nameOrPath + ": neither a file nor a built-in scenario " + BUILT_IN_NAMES);
    }
    return Files.readAllBytes(Path.of(nameOrPath));
  }

  /** Like {@link #load}, for the {@code content} of a file that errors call {@code source}. */
  public static Scenario parse(
      String source, byte[] content, long seed, Map<String, String> overrides) {
    try {
      ObjectNode tree = resolveParent(parseTree(source, content));
      overrides.forEach((key, value) -> applyOverride(tree, key, value));
      return new ScenarioLoader(seed).createScenario(tree);
    } catch (InvalidKeyException failure) {
      String key = failure.getPath().replaceFirst("^/", "").replace('/', '.');
      throw new InvalidInputException(
          source,
          findLine(content, failure.getPath()),
          (key.isEmpty() ? "" : key + ": ") + failure.getMessage());
    }
  }

  private static ObjectNode resolveParent(ObjectNode tree) {
    JsonNode version = tree.remove("version");
    if (version != null && version.asInt(-1) != FORMAT_VERSION) {
      throw new InvalidKeyException(
          "/version", "unsupported version " + version + "; expected " + FORMAT_VERSION);
    }
    // This key is for the evaluation.
    tree.remove("forbidden_errors");
    JsonNode parent = tree.remove("extends");
    if (parent == null) {
      return mergeTrees(DEFAULTS.get("scenario"), tree);
    }
    String name = parent.asString("");
    if (!BUILT_IN_NAMES.contains(name)) {
      throw new InvalidKeyException("/extends", parent + " is not one of " + BUILT_IN_NAMES);
    }
    return mergeTrees(resolveParent(parseTree(name, readResource(name))), tree);
  }

  private static void applyOverride(ObjectNode tree, String key, String value) {
    String[] steps = key.split("\\.", -1);
    JsonNode parent = tree;
    for (int index = 0; index < steps.length - 1; index++) {
      boolean isIndex = parent.isArray() && steps[index].matches("\\d{1,6}");
      parent = isIndex ? parent.path(Integer.parseInt(steps[index])) : parent.path(steps[index]);
    }
    if (!(parent instanceof ObjectNode mapping)) {
      throw new InvalidInputException("override " + key + ": the scenario has no such key");
    }
    mapping.set(
        steps[steps.length - 1],
        Yaml.parse("override " + key, value.getBytes(StandardCharsets.UTF_8), JsonNode.class));
  }

  private Scenario createScenario(ObjectNode tree) {

    JsonNode entries = requireList(tree.path("events"), "/events");

    tree.putArray("events");
    tree.put("seed", seed);
    ObjectNode drawn = (ObjectNode) ParameterDraws.drawAll(tree, "", seed);
    JsonNode services = requireList(drawn.at("/traffic/services"), "/traffic/services");
    for (int index = 0; index < services.size(); index++) {
      String path = "/traffic/services/" + index;
      ObjectNode service = requireMapping(services.get(index), path);
      ((ArrayNode) services)
          .set(
              index,
              ParameterDraws.drawAll(mergeTrees(DEFAULTS.get("service"), service), path, seed));
    }
    Scenario base = bindTree(Yaml.MAPPER, drawn, Scenario.class, "");
    return new Scenario(
        seed,
        base.startMs(),
        base.durationS(),
        base.fabric(),
        base.traffic(),
        base.export(),
        base.routing(),
        new EventExpander(base).expandEntries(entries));
  }

  /** Returns the line of {@code path}, or of its nearest ancestor that the file contains. */
  private static int findLine(byte[] content, String path) {
    int lineNumber = 1;
    int matchLength = 0;
    try (JsonParser parser = Yaml.createParser(content)) {
      while (parser.nextToken() != null) {
        String current = parser.streamReadContext().pathAsPointer().toString();
        if (current.length() > matchLength && (path + "/").startsWith(current + "/")) {
          matchLength = current.length();
          lineNumber = parser.currentTokenLocation().getLineNr();
        }
      }
    }
    return lineNumber;
  }
}
