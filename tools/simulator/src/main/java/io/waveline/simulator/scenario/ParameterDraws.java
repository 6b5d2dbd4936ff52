package io.waveline.simulator.scenario;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replaces distributions in a scenario tree with values. A draw depends only on the seed and on the
 * key's path, so changing one key leaves the others as they were.
 */
final class ParameterDraws {
  private static final Set<String> DISTRIBUTIONS =
      Set.of("uniform", "log_uniform", "integer", "log_integer", "choice");
  private static final MathContext PRECISION = new MathContext(6);
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ParameterDraws() {}

  static boolean isDistribution(JsonNode node) {
    return node.isObject() && node.size() == 1 && DISTRIBUTIONS.containsAll(node.propertyNames());
  }

  /** Returns a copy of {@code node}, which is at JSON pointer {@code path}, with all draws made. */
  static JsonNode drawAll(JsonNode node, String path, long seed) {
    if (isDistribution(node)) {
      return drawAll(drawValue(node, path, seed), path, seed + 1);
    }
    if (node.isObject()) {
      ObjectNode result = NODES.objectNode();
      node.forEachEntry((key, value) -> result.set(key, drawAll(value, path + "/" + key, seed)));
      return result;
    }
    if (node.isArray()) {
      ArrayNode result = NODES.arrayNode();
      node.forEach(element -> result.add(drawAll(element, path + "/" + result.size(), seed)));
      return result;
    }
    return node;
  }

  private static JsonNode drawValue(JsonNode node, String path, long seed) {
    String distribution = node.propertyNames().iterator().next();
    JsonNode arguments = node.get(distribution);
    SeededRandom random = new SeededRandom(seed, path);
    if (distribution.equals("choice")) {
      if (!arguments.isArray() || arguments.isEmpty()) {
        throw new InvalidKeyException(path, "choice needs a list of values");
      }
      return arguments.get(random.nextIndex(arguments.size()));
    }
    boolean isLogarithmic = distribution.startsWith("log_");
    boolean isInteger = distribution.endsWith("integer");
    double low = arguments.path(0).asDouble(Double.NaN);
    double high = arguments.path(1).asDouble(Double.NaN);
    if (arguments.size() != 2 || !(low <= high) || (isLogarithmic && low <= 0)) {
      throw new InvalidKeyException(
          path,
          "%s needs [low, high] with %slow <= high; found %s"
              .formatted(distribution, isLogarithmic ? "0 < " : "", arguments));
    }
    double limit = isInteger ? high + 1 : high;
    double value =
        isLogarithmic
            ? low * StrictMath.pow(limit / low, random.nextDouble())
            : low + (limit - low) * random.nextDouble();
    return isInteger
        ? NODES.numberNode((long) Math.floor(value))
        : NODES.numberNode(BigDecimal.valueOf(value).round(PRECISION).doubleValue());
  }
}
