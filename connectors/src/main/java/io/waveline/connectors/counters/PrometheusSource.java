package io.waveline.connectors.counters;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.waveline.common.Json;
import io.waveline.connectors.JsonApi;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads raw counters, with the times of their scrapes, through Prometheus' instant queries. */
final class PrometheusSource implements CounterSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** Distinguishes the series of scrape times, because the operator "or" ignores metric names. */
  private static final String TIME_LABEL = "waveline_time";

  private static final Comparator<PortSample> TIME_ORDER =
      Comparator.comparingLong(PortSample::timeMs);
  private static final Comparator<Iterable<String>> COLLECTOR_ORDER =
      Comparators.lexicographical(Comparator.<String>naturalOrder());

  /** {@code value} is the evaluation time and the value. */
  record Series(Map<String, String> metric, List<String> value) {
    double parseValue() {
      return Double.parseDouble(value.getLast().replace("Inf", "Infinity"));
    }
  }

  record Vector(List<Series> result) {}

  record Response(@Nullable Vector data, @Nullable List<String> warnings) {}

  private final JsonApi api;
  private final MetricSchema schema;
  private final Set<String> collectorLabels;
  private final String labelMatchers;
  private final String octetsName;
  private final Consumer<String> warnings;

  /** The evaluation time of the latest response that had warnings. */
  private volatile long partialResponseMs;

  PrometheusSource(PrometheusConfig config, Path configFile, Consumer<String> warnings)
      throws IOException {
    this.warnings = warnings;
    api =
        new JsonApi(
            config, configFile, token -> token.contains(" ") ? token : "Bearer " + token, TIMEOUT);
    schema = config.resolveSchema();
    collectorLabels = config.preset().getCollectorLabels();
    octetsName = Objects.requireNonNull(schema.names().get(PortMetric.INPUT_OCTETS));
    labelMatchers =
        Stream.ofNullable(config.labels())
            .flatMap(labels -> labels.entrySet().stream())
            .map(label -> "," + label.getKey() + "=" + quoteString(label.getValue()))
            .collect(Collectors.joining());
  }

  @Override
  public Map<String, Long> listTargets(long timeMs) throws IOException {
    return runQuery(
            "max by (%s) (timestamp({__name__=%s%s}))"
                .formatted(schema.targetLabel(), quoteString(octetsName), labelMatchers),
            timeMs)
        .stream()
        .collect(
            Collectors.toMap(this::getTarget, series -> Math.round(1000 * series.parseValue())));
  }

  /**
   * The series {@code up} of a collector says nothing about its devices, and a partial response may
   * lack any series.
   */
  @Override
  public Set<String> listFailingTargets(Set<String> absentTargets, long timeMs) throws IOException {
    if (!collectorLabels.isEmpty()) {
      return absentTargets;
    }
    Set<String> failingTargets =
        runQuery("{__name__=\"up\"%s} == 0".formatted(labelMatchers), timeMs).stream()
            .map(this::getTarget)
            .collect(Collectors.toSet());
    return partialResponseMs == timeMs
        ? absentTargets
        : Sets.intersection(absentTargets, failingTargets);
  }

  @Override
  public List<PortSample> readSamples(List<String> targets, long timeMs) throws IOException {
    String matchers = schema.targetLabel() + "=~" + quoteAlternatives(targets) + labelMatchers;
    List<Series> result =
        runQuery(
            "{__name__=~%s,%s} or label_replace(timestamp({__name__=%s,%s}),\"%s\",\"1\",\"\",\"\")"
                .formatted(
                    quoteAlternatives(schema.names().values()),
                    matchers,
                    quoteString(octetsName),
                    matchers,
                    TIME_LABEL),
            timeMs);
    Map<List<String>, Map<String, Double>> valuesByScrape = new HashMap<>();
    for (Series series : result) {
      Map<String, String> labels = series.metric();
      valuesByScrape
          .computeIfAbsent(getScrapeKey(series), _ -> new HashMap<>())
          .put(
              labels.containsKey(TIME_LABEL) ? TIME_LABEL : labels.getOrDefault("__name__", ""),
              series.parseValue());
    }
    Map<List<String>, Map<List<String>, PortSample>> samplesByPort = new HashMap<>();
    valuesByScrape.forEach(
        (key, valuesByName) -> {
          Map<PortMetric, Double> values = new EnumMap<>(PortMetric.class);
          schema
              .names()
              .forEach(
                  (metric, name) ->
                      values.put(
                          metric,
                          valuesByName.getOrDefault(name, Double.NaN)
                              * (metric == PortMetric.SPEED ? schema.speedUnitBps() : 1)));
          values.values().removeIf(value -> !Double.isFinite(value) || value < 0);
          Double timeS = valuesByName.get(TIME_LABEL);
          if (timeS != null) {
            samplesByPort
                .computeIfAbsent(key.subList(0, 3), _ -> new TreeMap<>(COLLECTOR_ORDER))
                .merge(
                    key.subList(4, key.size()),
                    new PortSample(
                        key.get(0), key.get(1), key.get(2), Math.round(1000 * timeS), values),
                    BinaryOperator.maxBy(TIME_ORDER));
          }
        });
    listAmbiguousPorts(result, timeMs).forEach(samplesByPort::remove);
    return samplesByPort.values().stream().map(Map::values).map(this::selectSample).toList();
  }

  /**
   * Selects among a port's latest scrapes of each collector, which are sorted by its labels. A
   * collector serves its cached sample, so a later scrape of another one can have older counters.
   * The first collector therefore counts for as long as it is scraped, and redundant connectors
   * agree on it.
   */
  private PortSample selectSample(Collection<PortSample> samples) {
    PortSample latest = Collections.max(samples, TIME_ORDER);
    return collectorLabels.isEmpty()
        ? latest
        : samples.stream()
            .filter(sample -> latest.timeMs() - sample.timeMs() <= CounterPoller.MAX_AGE_MS)
            .findFirst()
            .orElseThrow();
  }

  /** Returns the target, the port's ifindex and name, the job, and the labels of the collector. */
  private List<String> getScrapeKey(Series series) {
    return Stream.concat(
            Stream.of(
                schema.targetLabel(), schema.ifindexLabel(), schema.nameLabel(), "job", "instance"),
            collectorLabels.stream().sorted())
        .map(label -> series.metric().getOrDefault(label, ""))
        .toList();
  }

  /**
   * A job's recent series of one port belong to different devices, unless they differ only in
   * {@code collectorLabels}.
   */
  private List<List<String>> listAmbiguousPorts(List<Series> result, long timeMs) {
    List<List<String>> ports = new ArrayList<>();
    result.stream()
        .filter(
            series ->
                series.metric().containsKey(TIME_LABEL)
                    && 1000 * series.parseValue() > timeMs - CounterPoller.MAX_AGE_MS)
        .collect(Collectors.groupingBy(series -> getScrapeKey(series).subList(0, 4)))
        .forEach(
            (key, group) -> {
              List<Map<String, String>> labelSets =
                  group.stream()
                      .<Map<String, String>>map(
                          series ->
                              Maps.filterKeys(
                                  series.metric(), label -> !collectorLabels.contains(label)))
                      .distinct()
                      .toList();
              if (labelSets.size() > 1) {
                ports.add(key.subList(0, 3));
                warnings.accept(
                    "ports of target '%s' are left out: one job has several series for each, which differ in %s; select this fabric's with labels"
                        .formatted(
                            key.getFirst(),
                            Sets.symmetricDifference(
                                labelSets.getFirst().entrySet(), labelSets.getLast().entrySet())));
              }
            });
    return ports;
  }

  @Override
  public void close() {
    api.close();
  }

  private List<Series> runQuery(String query, long timeMs) throws IOException {
    Response response =
        api.postForm(
            "/api/v1/query",
            List.of(
                Map.entry("query", query),
                Map.entry("time", BigDecimal.valueOf(timeMs, 3).toPlainString())),
            Response.class);
    if (response.warnings() != null && !response.warnings().isEmpty()) {
      partialResponseMs = timeMs;
      warnings.accept("the response may lack series: " + String.join("; ", response.warnings()));
    }
    Vector data = response.data();
    if (data == null || data.result() == null) {
      throw new IOException(
          "/api/v1/query: the response has no result; url must be Prometheus' base URL");
    }
    return data.result();
  }

  private String getTarget(Series series) {
    return series.metric().getOrDefault(schema.targetLabel(), "");
  }

  private static String quoteAlternatives(Collection<String> values) {
    return quoteString(
        values.stream()
            .map(value -> value.replaceAll("[\\\\.+*?()|\\[\\]{}^$]", "\\\\$0"))
            .collect(Collectors.joining("|")));
  }

  /** A JSON string is a valid PromQL string. */
  private static String quoteString(String value) {
    return Json.MAPPER.writeValueAsString(value);
  }
}
