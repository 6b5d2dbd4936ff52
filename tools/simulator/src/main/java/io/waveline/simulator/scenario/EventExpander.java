package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.ScenarioTrees.DEFAULTS;
import static io.waveline.simulator.scenario.ScenarioTrees.bindTree;
import static io.waveline.simulator.scenario.ScenarioTrees.mergeTrees;
import static io.waveline.simulator.scenario.ScenarioTrees.requireMapping;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.waveline.common.Yaml;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.node.ObjectNode;

/** Turns the entries of a scenario's event list into events, each with its own draws. */
final class EventExpander {
  private static final int MAX_EVENT_COUNT = 100_000;
  private static final String ANY_OPERATION = "operations";

  /** Events at a rate stop this long before the end of the run, so that their alarms are seen. */
  private static final double END_MARGIN_S = 120;

  private static final List<String> COMMON_KEYS =
      List.of("start_s", "duration_s", "label", "target");
  private static final OperationCatalog CATALOG = OperationCatalog.ALL;
  private static final ObjectMapper MAPPER =
      Yaml.MAPPER.rebuild().registerSubtypes(CATALOG.loadEffectTypes()).build();

  private final Scenario scenario;
  private final List<Event> events = new ArrayList<>();

  /** The keys that select the kind of an event of type {@code operations}. */
  record Selection(
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> kinds, OperationCatalog.@Nullable Mix mix) {}

  EventExpander(Scenario scenario) {
    this.scenario = scenario;
  }

  List<Event> expandEntries(JsonNode entries) {
    for (int index = 0; index < entries.size(); index++) {
      expandEntry(entries.get(index), "/events/" + index);
    }
    return List.copyOf(events);
  }

  private void expandEntry(JsonNode entry, String path) {
    JsonNode first = ParameterDraws.drawAll(entry, path, scenario.seed());
    int repeatCount = first.has("repeat") ? first.get("repeat").asInt(-1) : 1;
    double intervalS = first.has("every_s") ? first.get("every_s").asDouble(-1) : 0;
    if (first.has("per_host_hour")) {
      double rate = first.get("per_host_hour").asDouble(-1);
      if (rate <= 0 || first.has("repeat") || first.has("every_s")) {
        throw new InvalidKeyException(
            path + "/per_host_hour", "expected a positive number, without repeat and every_s");
      }
      FabricSpec fabric = scenario.fabric();
      intervalS =
          3600
              / (rate
                  * fabric.regions()
                  * fabric.podsPerRegion()
                  * fabric.racksPerPod()
                  * fabric.hostsPerRack());
      double startS = mergeTrees(DEFAULTS.get("event"), first).get("start_s").asDouble(0);
      repeatCount =
          (int) Math.ceil(Math.max(0, scenario.durationS() - END_MARGIN_S - startS) / intervalS);
    }
    if (repeatCount < 0 || repeatCount > MAX_EVENT_COUNT - events.size() || intervalS < 0) {
      throw new InvalidKeyException(
          path, "expected every_s >= 0 and a repeat of 0 to " + MAX_EVENT_COUNT + " events in all");
    }
    for (int instance = 0; instance < repeatCount; instance++) {
      long seed = SeededRandom.deriveSeed(scenario.seed(), instance);
      ObjectNode given = requireMapping(ParameterDraws.drawAll(entry, path, seed), path);
      given.remove(List.of("repeat", "every_s", "per_host_hour"));
      addEvent(given, path, seed, instance * intervalS);
    }
  }

  /**
   * Adds an event, and the one under its key {@code then}, whose link and start are relative to it.
   */
  private void addEvent(ObjectNode given, String path, long seed, double offsetS) {
    JsonNode next = given.remove("then");
    if (next != null && !given.has("label")) {
      given.put("label", path);
    }
    ObjectNode effect =
        (ObjectNode)
            ParameterDraws.drawAll(addDefaults(selectKind(given, path, seed), path), path, ~seed);
    ObjectNode tree = effect.objectNode().set("type", effect.get("type"));
    COMMON_KEYS.forEach(key -> tree.set(key, effect.remove(key)));
    if (tree.path("start_s").isNumber()) {
      tree.put("start_s", tree.get("start_s").asDouble() + offsetS);
    }
    Event event = bindTree(MAPPER, tree.set("effect", effect), Event.class, path);
    events.add(event);
    if (next != null) {
      ObjectNode follower = requireMapping(next, path + "/then");
      follower.withObjectProperty("target").put("same_as", event.label());
      addEvent(follower, path + "/then", seed, event.startS());
    }
  }

  private static ObjectNode selectKind(ObjectNode given, String path, long seed) {
    if (!given.path("type").asString("").equals(ANY_OPERATION)) {
      return given;
    }
    Selection selection =
        bindTree(MAPPER, given.deepCopy().retain("kinds", "mix"), Selection.class, path);
    if (!CATALOG.kinds().keySet().containsAll(selection.kinds)) {
      throw new InvalidKeyException(
          path + "/kinds", selection.kinds + " is not a subset of " + CATALOG.kinds().keySet());
    }
    String type =
        CATALOG.drawType(
            selection.kinds,
            Objects.requireNonNullElse(selection.mix, OperationCatalog.Mix.WEEKLY),
            new SeededRandom(seed, path));
    given.put("type", type).remove(List.of("kinds", "mix"));
    return mergeOverDefaults(CATALOG.getKind(type).parameters(), given);
  }

  private static ObjectNode addDefaults(ObjectNode given, String path) {
    String type = given.path("type").asString("");
    JsonNode types = DEFAULTS.get("event_types");
    if (!types.has(type) && !CATALOG.kinds().containsKey(type)) {
      throw new InvalidKeyException(
          path + "/type",
          "type '%s' is not one of %s"
              .formatted(
                  type,
                  Stream.of(types.propertyNames(), CATALOG.kinds().keySet(), List.of(ANY_OPERATION))
                      .flatMap(names -> names.stream())
                      .distinct()
                      .toList()));
    }
    JsonNode typeDefaults = types.has(type) ? types.get(type) : CATALOG.getKind(type).parameters();
    JsonNode family = DEFAULTS.get("event_families").path(typeDefaults.path("family").asString(""));
    ObjectNode defaults = mergeTrees(mergeTrees(DEFAULTS.get("event"), family), typeDefaults);
    defaults.remove("family");
    return mergeOverDefaults(defaults, given);
  }

  /** A target that names a link, or another event, does not inherit a tier. */
  private static ObjectNode mergeOverDefaults(ObjectNode defaults, ObjectNode given) {
    ObjectNode base = defaults.deepCopy();
    if (given.path("target").has("same_as") || given.path("target").has("link")) {
      base.withObjectProperty("target").remove("tier");
    }
    return mergeTrees(base, given);
  }
}
