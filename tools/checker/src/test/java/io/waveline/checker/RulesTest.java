package io.waveline.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.waveline.checker.History.Availability;
import io.waveline.checker.Ledger.Outcome;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Changes one fact of a correct history at a time, and expects the matching violation. */
class RulesTest {
  private static final long START_MS = 1_799_000_000_000L;
  private static final int WINDOW_COUNT = 40;
  private static final int LOSSY_WINDOW = 8;
  private static final List<String> NODES = List.of("a", "b", "c");

  private final Workload workload =
      new Workload(new Fabric(32, 1), 1, START_MS, getStartMs(WINDOW_COUNT), 5000, 20_000);
  private final PrintWriter output = new PrintWriter(Writer.nullWriter());
  private final History history = new History(workload, NODES, false, new EventLog(output, output));
  private final List<ObjectNode> windows = new ArrayList<>();
  private final List<ObjectNode> events = new ArrayList<>();
  private final List<ObjectNode> advisories = new ArrayList<>();
  private final DeploymentOptions deployment = new DeploymentOptions();
  private boolean areSendersLive;
  private long observationDelayMs = 8000;

  RulesTest() {
    for (int window = 0; window < WINDOW_COUNT; window++) {
      addWindow(getStartMs(window));
    }
    addEvent(0, 1, "raised", 5);
    addEvent(1, 1, "raised", 16);
    addEvent(0, 2, "superseded", 21).put("supersedes", 1).put("reason", "recovered");
    addEvent(2, 1, "raised", 27);
    addAdvisory(1, "raised", 33);
    addAdvisory(2, "superseded", 38).put("supersedes", 1).put("reason", "recovered");
    setAvailability(0, 400, new Availability(3, 3));
  }

  private static long getStartMs(int window) {
    return START_MS + window * Workload.WINDOW_MS;
  }

  private void addWindow(long startMs) {
    for (int index = 0; index < workload.getMessagesPerWindow(); index++) {
      history.ledger.recordSend(startMs, index);
      Outcome outcome = workload.isWithheld(startMs, index) ? Outcome.LATE : Outcome.ACKED;
      history.ledger.recordOutcome(startMs, index, outcome, "a");
    }
    Ledger.Totals totals = history.ledger.getTotals(startMs);
    windows.add(
        ApiClient.JSON
            .createObjectNode()
            .put("start_ms", startMs)
            .put("end_ms", startMs + Workload.WINDOW_MS)
            .put("status", totals.late() == 0 ? "complete" : "incomplete")
            .put("coverage", (double) totals.acked() / totals.emitted())
            .put("record_count", (int) totals.acked())
            .put("digest", Long.toHexString(startMs))
            .put("published_ms", startMs + 7000));
  }

  private ObjectNode addEvent(int fault, int sequence, String type, int window) {
    ObjectNode event =
        ApiClient.JSON
            .createObjectNode()
            .put("link", workload.faults.get(fault).getLinkId())
            .put("sequence", sequence)
            .put("type", type)
            .put("offset", events.size() + 1);
    event
        .putObject("evidence")
        .put("flows", 90)
        .put("outlier_flows", 60)
        .put("expected_outlier_flows", 0.2);
    setWindow(event, window);
    events.add(event);
    return event;
  }

  private ObjectNode addAdvisory(int sequence, String type, int window) {
    ObjectNode event =
        ApiClient.JSON
            .createObjectNode()
            .put("id", "A1")
            .put("sequence", sequence)
            .put("type", type)
            .put("cause", "host_or_link")
            .put("offset", sequence);
    event.putArray("links").add(workload.faults.getLast().getLinkId());
    event.putObject("evidence");
    setWindow(event, window);
    advisories.add(event);
    return event;
  }

  private void deliverEvents(long delayMs, int... indexes) {
    for (int index : indexes) {
      ObjectNode event = events.get(index).deepCopy().put("headline", "packet loss");
      history.alarmDeliveries.recordEvent(event, event.at("/window/end_ms").asLong() + delayMs);
    }
  }

  private List<String> checkSingleFailures() {
    history.alarmDeliveries.checkReceipts(true);
    SingleFailureRules.checkHistory(history, START_MS + 400_000, true);
    return history.eventLog.getViolations();
  }

  private void setWindow(ObjectNode event, int window) {
    event
        .putObject("window")
        .put("start_ms", getStartMs(window))
        .put("end_ms", getStartMs(window + 1));
    event.set("coverage", windows.get(window).get("coverage"));
  }

  private void setAvailability(int fromSecond, int toSecond, Availability availability) {
    for (int second = fromSecond; second < toSecond; second++) {
      history.availability.put(START_MS + 1000L * second, availability);
    }
  }

  private void publishLines(Publications target, List<ObjectNode> lines, String startPointer) {
    for (int index = 0; index < lines.size(); index++) {
      JsonNode line = lines.get(index).deepCopy();
      for (String node : NODES) {
        long observedMs = line.at(startPointer).asLong() + observationDelayMs;
        target.recordAnswer(node, index, List.of(line), observedMs);
      }
    }
  }

  private void publishHistory() {
    publishLines(history.windows, windows, "/start_ms");
    publishLines(history.alarms, events, "/window/start_ms");
    publishLines(history.advisories, advisories, "/window/start_ms");
  }

  private List<String> checkHistory() {
    long nowMs = START_MS + 400_000;
    WindowRules windowRules = new WindowRules(history, deployment, areSendersLive);
    windowRules.checkWindows(nowMs);
    windowRules.checkConvergence();
    AlarmRules alarmRules = new AlarmRules(history);
    alarmRules.checkEvents(true);
    alarmRules.checkFaults(nowMs, true);
    AdvisoryRules.checkEvents(history, true);
    MaintenanceRules.checkEvents(history);
    return history.eventLog.getViolations();
  }

  private void changeRecordCount(int difference) {
    windows.get(3).put("record_count", windows.get(3).get("record_count").asInt() + difference);
  }

  /** All racks and spines are in region 0. */
  private void missLastFaultInStall(int region) {
    events.removeLast();
    history.routeFeedStalls.put(getStartMs(26), getStartMs(40));
    history.stalledRegions.put(getStartMs(26), region);
  }

  private void missLastFaultInSkippedWindows() {
    areSendersLive = true;
    events.removeLast();
    windows.subList(26, 32).forEach(window -> window.put("skipped", "backlog"));
  }

  private static Arguments createCase(String name, String pattern, Consumer<RulesTest> change) {
    return arguments(named(name, change), pattern);
  }

  static Stream<Arguments> listDefects() {
    return Stream.of(
        createCase(
            "an alarm for a link in maintenance",
            "maintenance: raised during a maintenance.*",
            test ->
                test.history.maintenance.add(
                    new MaintenanceRules.Period(
                        "M1",
                        test.workload.faults.getFirst().getLinkId(),
                        "repair",
                        getStartMs(5),
                        getStartMs(6)))),
        createCase(
            "a skipped window with records",
            "P1: a skipped window counts records.*",
            test -> test.windows.get(3).put("skipped", "overload")),
        createCase(
            "a skipped window of a sender that is not live",
            "skip: a sender is not live.*",
            test -> test.windows.get(3).put("skipped", "backlog")),
        createCase(
            "a window that is skipped on time",
            "skip: skipped without a backlog.*",
            test -> test.windows.get(3).put("skipped", "backlog")),
        createCase(
            "a window that is published in a partition without a majority",
            "majority: published in a partition.*",
            test -> test.history.partitionsWithoutMajority.put(getStartMs(3), getStartMs(6))),
        createCase(
            "a missed fault while the routes of another region are unknown",
            "P4: .*not named.*",
            test -> test.missLastFaultInStall(1)),
        createCase(
            "a missed fault in windows that are skipped despite a majority",
            "P4: .*not named.*",
            RulesTest::missLastFaultInSkippedWindows),
        createCase("lost record", "P1: .*record_count.*", t -> t.changeRecordCount(-1)),
        createCase("record counted twice", "P1: .*record_count.*", t -> t.changeRecordCount(1)),
        createCase(
            "late after acked",
            "P1: .*both acked and late.*",
            t -> t.history.ledger.recordOutcome(START_MS, 0, Outcome.LATE, "b")),
        createCase(
            "live sender skipped",
            "backlog: .*",
            t -> t.history.ledger.recordOutcome(START_MS, 0, Outcome.LATE, "b")),
        createCase("skipped window", "order: .*", t -> t.windows.remove(4)),
        createCase("missing last window", "convergence: .*", t -> t.windows.removeLast()),
        createCase(
            "wrong status",
            "P3: status.*",
            t -> t.windows.get(LOSSY_WINDOW).put("status", "complete")),
        createCase(
            "unnoticed loss",
            "P3: true coverage.*",
            t -> t.windows.get(LOSSY_WINDOW).put("status", "complete").put("coverage", 1.0)),
        createCase(
            "alarm in incomplete window",
            "P3: .*contradicts its window.*",
            t -> t.setWindow(t.events.getFirst(), LOSSY_WINDOW)),
        createCase("no evidence", "P3: .*missing.*", t -> t.events.getFirst().remove("evidence")),
        createCase("healthy link", "P4: false alarm.*", t -> t.events.get(1).put("link", "L1")),
        createCase(
            "alarm before the fault", "P4: false alarm.*", t -> t.setWindow(t.events.get(1), 2)),
        createCase("missed fault", "P4: .*not named.*", t -> t.events.removeLast()),
        createCase("slow alarm", "P4: .*not named.*", t -> t.observationDelayMs = 125_000),
        createCase("stall", "progress: .*", t -> t.observationDelayMs = 70_000),
        createCase(
            "minority publishes",
            "majority: .*",
            t -> t.setAvailability(30, 50, new Availability(1, 1))),
        createCase(
            "sequence gap", "P5: expected sequence.*", t -> t.events.get(2).put("sequence", 3)),
        createCase(
            "two open alarms", "P5: .*cannot follow.*", t -> t.events.get(2).put("type", "raised")),
        createCase("no reason", "P5: .*cannot follow.*", t -> t.events.get(2).remove("reason")),
        createCase(
            "advisory raised twice",
            "P5: advisory .*cannot follow.*",
            t -> t.advisories.get(1).put("type", "raised")),
        createCase(
            "advisory without a reason",
            "P5: advisory .*cannot follow.*",
            t -> t.advisories.get(1).remove("reason")),
        createCase(
            "advisory without a cause",
            "P3: .*missing in advisory.*",
            t -> t.advisories.get(0).remove("cause")),
        createCase(
            "advisory with another coverage",
            "P3: advisory .*contradicts.*",
            t -> t.advisories.get(0).put("coverage", 0.5)),
        createCase(
            "advisory on a healthy link",
            "P4: false advisory.*",
            t -> t.advisories.get(0).putArray("links").add("L1")),
        createCase(
            "failed window with records",
            "P1: a failed window.*",
            t -> t.windows.get(3).put("failure", "out of memory")),
        createCase("repeated offset", "P5: offset.*", t -> t.events.get(1).put("offset", 1)));
  }

  @Test
  void acceptsTheCorrectHistory() {
    publishHistory();
    deliverEvents(4000, 0, 1, 0, 2, 3);
    assertThat(checkHistory()).isEmpty();
    assertThat(checkSingleFailures()).isEmpty();
  }

  @Test
  void detectsALongPauseAndALostRecordInASingleFailure() {
    observationDelayMs = 25_001;
    changeRecordCount(-1);
    publishHistory();
    deliverEvents(4000, 0, 1, 2, 3);
    assertThat(checkSingleFailures())
        .map(text -> text.split(":", 2)[0])
        .containsExactly("pause", "loss");
  }

  @Test
  void detectsASlowDelivery() {
    publishHistory();
    deliverEvents(35_000, 0, 1, 2);
    deliverEvents(35_001, 3);
    assertThat(checkSingleFailures()).singleElement().asString().startsWith("latency: ");
  }

  @Test
  void detectsSkippedChangedAndUndeliveredEvents() {
    publishHistory();
    events.get(0).put("link", "L1");
    deliverEvents(4000, 0, 2);
    assertThat(checkSingleFailures())
        .contains(
            "delivery: alarm offset 3 arrived after offset 1",
            "delivery: received alarm offsets up to 3 of 4")
        .anyMatch(violation -> violation.startsWith("delivery: received {\"link\":\"L1\""));
  }

  @Test
  void acceptsADelayWithoutAMajority() {
    observationDelayMs = 130_000;
    setAvailability(0, 330, new Availability(1, 0));
    windows.forEach(window -> window.put("published_ms", START_MS + 330_000));
    publishHistory();
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void acceptsAMissedFaultOnUnknownRoutes() {
    missLastFaultInStall(0);
    publishHistory();
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void excusesAMissedFaultInTheSkippedWindowsOfAnOutage() {
    missLastFaultInSkippedWindows();
    setAvailability(130, 160, new Availability(1, 0));
    publishHistory();
    assertThat(checkHistory()).noneMatch(violation -> violation.startsWith("P4"));
  }

  @Test
  void acceptsAnExpiredMessageOnlyIfItsIndexWasLostLater() {
    deployment.failureLog = Path.of("failures.jsonl");
    history.indexLossTimesMs.add(getStartMs(5));
    history.ledger.recordOutcome(getStartMs(3), 0, Outcome.EXPIRED, "b");
    history.ledger.recordOutcome(getStartMs(6), 0, Outcome.EXPIRED, "b");
    publishHistory();
    assertThat(checkHistory())
        .singleElement()
        .asString()
        .startsWith("expiry: a message of window " + getStartMs(6));
  }

  @Test
  void readsTheCompleteLinesOfAFailureLog(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("failures.jsonl"),
            """
            {"kind":"route_feed_stall","region":1,"start_ms":10,"end_ms":20}
            {"kind":"no_majority","start_ms":30,"end_ms":40}
            {"kind":"no_maj""");
    FailureLog.readFailures(file, history);
    assertThat(history.routeFeedStalls).isEqualTo(Map.of(10L, 20L));
    assertThat(history.stalledRegions).isEqualTo(Map.of(10L, 1));
    assertThat(history.partitionsWithoutMajority).isEqualTo(Map.of(30L, 40L));
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void detectsDefect(Consumer<RulesTest> change, String pattern) {
    change.accept(this);
    publishHistory();
    assertThat(checkHistory()).anyMatch(violation -> violation.matches(pattern));
  }

  @Test
  void detectsARevisedWindow() {
    publishHistory();
    windows.get(7).put("digest", "00");
    history.windows.recordAnswer("b", 0, List.copyOf(windows), 0);
    assertThat(checkHistory())
        .singleElement()
        .asString()
        .startsWith("P2: windows differ at index 7");
  }

  @Test
  void detectsADroppedAlarm() {
    publishHistory();
    history.alarms.recordAnswer("c", 0, List.copyOf(events.subList(0, 3)), 0);
    assertThat(checkHistory()).containsExactly("P5: c served 4 alarm events and later at most 3");
  }

  @Test
  void detectsADigestThatDiffersFromAnalyze(@TempDir Path directory) throws IOException {
    publishHistory();
    windows.forEach(window -> window.remove("published_ms"));
    windows.get(7).put("digest", "00");
    Path file = directory.resolve("windows.jsonl");
    Files.write(file, windows.stream().map(ObjectNode::toString).toList());
    assertThat(OfflineComparison.compareLines(history, history.windows, file)).isEqualTo(7);
    assertThat(checkHistory()).singleElement().asString().startsWith("P2: ");
  }
}
