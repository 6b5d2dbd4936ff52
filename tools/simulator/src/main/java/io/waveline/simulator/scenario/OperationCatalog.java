package io.waveline.simulator.scenario;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.waveline.common.Yaml;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of operations.yaml: the kinds of everyday events that are not link faults.
 *
 * @param kinds by event type, in the order of the file
 */
public record OperationCatalog(Map<String, Kind> kinds) {
  public static final OperationCatalog BUILT_IN = loadCatalog("operations");

  /** The kinds that the detector was not tuned on. They are drawn only where a case names them. */
  public static final OperationCatalog HELD_OUT = loadCatalog("held-out-operations");

  /** A second, independent set of such kinds. */
  public static final OperationCatalog HELD_OUT_2 = loadCatalog("held-out-operations-2");

  public static final OperationCatalog ALL =
      mergeCatalogs(mergeCatalogs(BUILT_IN, HELD_OUT), HELD_OUT_2);

  /**
   * One kind of event.
   *
   * @param weeklyCount the estimated events a week in a cloud of 200,000 hosts
   * @param ambiguous whether flow records alone cannot tell the event from a link fault
   * @param effect the effect's class below {@code io.waveline.simulator}; null for a type of
   *     defaults.yaml
   * @param parameters the event's keys, most of which are distributions
   */
  public record Kind(
      int weeklyCount,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Boolean ambiguous,
      @Nullable String effect,
      ObjectNode parameters) {}

  /** How the kinds are weighted when one is drawn. */
  enum Mix {
    WEEKLY,
    UNIFORM
  }

  private static OperationCatalog loadCatalog(String name) {
    return Yaml.parse(name + ".yaml", ScenarioTrees.readResource(name), OperationCatalog.class);
  }

  private static OperationCatalog mergeCatalogs(OperationCatalog first, OperationCatalog second) {
    Map<String, Kind> kinds = new LinkedHashMap<>(first.kinds);
    kinds.putAll(second.kinds);
    return new OperationCatalog(kinds);
  }

  /** Draws one of {@code types}, or of the kinds of {@link #BUILT_IN} if the list is empty. */
  String drawType(List<String> types, Mix mix, SeededRandom random) {
    List<String> candidates = types.isEmpty() ? List.copyOf(BUILT_IN.kinds.keySet()) : types;
    int[] weights =
        candidates.stream()
            .mapToInt(type -> mix == Mix.UNIFORM ? 1 : getKind(type).weeklyCount)
            .toArray();
    int remainder = random.nextIndex(Arrays.stream(weights).sum());
    int index = 0;
    while (remainder >= weights[index]) {
      remainder -= weights[index++];
    }
    return candidates.get(index);
  }

  Kind getKind(String type) {
    return Objects.requireNonNull(kinds.get(type), type);
  }

  NamedType[] loadEffectTypes() {
    List<NamedType> types = new ArrayList<>();
    kinds.forEach(
        (type, kind) -> {
          if (kind.effect != null) {
            try {
              types.add(new NamedType(Class.forName("io.waveline.simulator." + kind.effect), type));
            } catch (ClassNotFoundException failure) {
              throw new IllegalStateException(
                  "operations.yaml: effect of " + type + " is not a class", failure);
            }
          }
        });
    return types.toArray(NamedType[]::new);
  }
}
