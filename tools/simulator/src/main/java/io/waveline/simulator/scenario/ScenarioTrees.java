package io.waveline.simulator.scenario;

import io.waveline.common.Yaml;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads, merges and binds the YAML trees of a scenario. */
final class ScenarioTrees {
  static final ObjectNode DEFAULTS = parseTree("defaults", readResource("defaults"));

  private ScenarioTrees() {}

  static <T> T bindTree(ObjectMapper mapper, JsonNode tree, Class<T> type, String path) {
    try {
      return mapper.treeToValue(tree, type);
    } catch (JacksonException failure) {
      String relativePath =
          failure.getPath().stream()
              .map(step -> Objects.toString(step.getPropertyName(), "" + step.getIndex()))
              .filter(step -> !step.equals("effect"))
              .map(step -> "/" + step)
              .collect(Collectors.joining());
      throw new InvalidKeyException(path + relativePath, Yaml.describeFailure(failure));
    }
  }

  /**
   * Mappings are merged key by key; lists and distributions replace the value; nulls are skipped.
   */
  static ObjectNode mergeTrees(JsonNode base, JsonNode changes) {
    ObjectNode result = base.asObject().deepCopy();
    changes.forEachEntry(
        (key, value) -> {
          if (isMapping(value) && isMapping(result.path(key))) {
            result.set(key, mergeTrees(result.get(key), value));
          } else if (!value.isNull()) {
            result.set(key, value.deepCopy());
          }
        });
    return result;
  }

  private static boolean isMapping(JsonNode node) {
    return node.isObject() && !ParameterDraws.isDistribution(node);
  }

  static ObjectNode requireMapping(JsonNode node, String path) {
    if (!node.isObject()) {
      throw new InvalidKeyException(path, "expected a mapping; found " + node);
    }
    return (ObjectNode) node;
  }

  static JsonNode requireList(JsonNode node, String path) {
    if (!node.isArray()) {
      throw new InvalidKeyException(path, "expected a list; found " + node);
    }
    return node;
  }

  static ObjectNode parseTree(String source, byte[] content) {
    return requireMapping(Yaml.parse(source, content, JsonNode.class), "");
  }

  static byte[] readResource(String name) {
    try (InputStream input = ScenarioLoader.class.getResourceAsStream(name + ".yaml")) {
      return Objects.requireNonNull(input, name).readAllBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
