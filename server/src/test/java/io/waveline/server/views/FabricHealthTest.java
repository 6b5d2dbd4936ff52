package io.waveline.server.views;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.common.Yaml;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.server.TestCluster;
import io.waveline.server.monitoring.GapCause;
import io.waveline.server.views.Health.State;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryFeed;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkSet;
import io.waveline.window.verdict.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

class FabricHealthTest {
  private static final Topology TOPOLOGY =
      Topology.parse(TestCluster.DEVICES.getBytes(UTF_8), TestCluster.LINKS.getBytes(UTF_8));
  private static final String HEALTHY_VERDICT =
      """
      window:
        status: complete
        record_count: 9
        published_ms: 0
        findings: {suspects: [], congestion: [], switches: [], services: []}
      details: {links: [], diagnostics: {slow_hosts: [], uncovered_links: [], unmonitored: {link_count: 4, groups: []}}}
      exporters: {lossy: [], never_seen: []}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # h0      | edge0     | s0        | s1      | change of the verdict
          HEALTHY   | HEALTHY   | HEALTHY   | HEALTHY | {}
          CONGESTED | CONGESTED | CONGESTED | HEALTHY | {window: {findings: {congestion: [{link: edge0}]}}}
          SUSPECT   | SUSPECT   | SUSPECT   | HEALTHY | {window: {findings: {suspects: [{links: [edge0]}]}}}
          SUSPECT   | SUSPECT   | SUSPECT   | SUSPECT | {window: {findings: {switches: [{device: s0}]}}}
          SUSPECT   | HEALTHY   | HEALTHY   | HEALTHY | {window: {findings: {services: [{host: h0}]}}}
          UNKNOWN   | UNKNOWN   | SILENT    | HEALTHY | {exporters: {silent_count: 1, lossy: [{device: s0, silent_ms: 9000}]}}
          UNKNOWN   | UNKNOWN   | SILENT    | HEALTHY | {exporters: {never_seen: [s0]}}
          UNKNOWN   | UNKNOWN   | UNKNOWN   | UNKNOWN | {window: {skipped: overload}, exporters: {lossy: [{device: s0, silent_ms: 9000}], never_seen: [s1]}}
          UNKNOWN   | UNKNOWN   | UNKNOWN   | UNKNOWN | {window: {failure: error}, exporters: {lossy: [{device: s0, silent_ms: 9000}]}}
          UNKNOWN   | UNKNOWN   | SILENT    | UNKNOWN | {exporters: {never_seen_count: 2, never_seen: [s0]}}
          UNKNOWN   | UNKNOWN   | UNKNOWN   | UNKNOWN | {exporters: {silent_count: 1}}
          UNKNOWN   | UNKNOWN   | UNKNOWN   | UNKNOWN | {window: {status: incomplete}}
          UNKNOWN   | UNKNOWN   | UNKNOWN   | UNKNOWN | {details: {diagnostics: {warming_up: true}}}
          UNKNOWN   | UNKNOWN   | UNKNOWN   | UNKNOWN | {details: {diagnostics: {unmonitored: {groups: [{cause: untraceable, link_count: 2, examples: []}]}}}}
          """)
  void derivesStatesFromTheVerdict(
      State host, State hostLink, State rack, State neighbor, String change) {
    FabricHealth health = createHealth(List.of(), change);

    assertThat(Stream.of("h0", "s0", "s1"))
        .map(name -> health.getDeviceHealth(TOPOLOGY.findDevice(name)).state())
        .containsExactly(host, rack, neighbor);
    assertThat(health.getLinkHealth(TOPOLOGY.findLink("edge0")).state()).isEqualTo(hostLink);
  }

  @ParameterizedTest
  @CsvSource({"17, CONGESTED, HEALTHY", "511, CONGESTED, HEALTHY", "513, UNKNOWN, UNKNOWN"})
  void neverReportsATruncatedFindingAsHealthy(int findingCount, State last, State other) {
    List<Findings.Congestion> congestion =
        new ArrayList<>(Collections.nCopies(findingCount - 1, new Findings.Congestion("core0", 1)));
    congestion.add(new Findings.Congestion("edge0", 1));
    Findings findings = new Findings(List.of(), congestion, List.of(), List.of());

    FabricHealth health =
        createHealth(
            List.of(),
            "{window: {findings: %s}, details: {findings: %s}}"
                .formatted(
                    Json.MAPPER.writeValueAsString(findings.truncateLists(Findings.MAX_LINE_COUNT)),
                    Json.MAPPER.writeValueAsString(
                        Details.NONE.withFindings(findings, new BitSet()).findings())));

    assertThat(Stream.of("edge0", "edge1"))
        .map(id -> health.getLinkHealth(TOPOLOGY.findLink(id)).state())
        .containsExactly(last, other);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 120000, UNKNOWN, in the 5 s since",
    "2, 120000, UNKNOWN, in the 10 s since",
    "3, 120000, SILENT, in the 15 s since",
    "3, 9000, SILENT, for 9 s"
  })
  void countsNoSkippedWindowAsSilence(
      int analyzedCount, long silentMs, State state, String reason) {
    String silence =
        "{exporters: {silent_count: 1, lossy: [{device: s0, silent_ms: %d}]}}".formatted(silentMs);
    List<String> windows = new ArrayList<>(Collections.nCopies(analyzedCount, silence));
    windows.add("{window: {skipped: overload}}");

    FabricHealth health = createHealth(List.of(), windows.toArray(String[]::new));

    assertThat(health.getDeviceHealth(TOPOLOGY.findDevice("s0")).state()).isEqualTo(state);
    assertThat(health.getDeviceHealth(TOPOLOGY.findDevice("s0")).reason()).contains(reason);
    assertThat(health.getLinkHealth(TOPOLOGY.findLink("edge1")).reason())
        .endsWith("no finding in the last %d s.".formatted(5 * analyzedCount));
  }

  @Test
  void remembersATruncatedFindingForAMinute() {
    String listed = "{link: core1}, ".repeat(Findings.MAX_LINE_COUNT);
    FabricHealth health =
        createHealth(
            List.of(),
            "{}",
            "{window: {findings: {congestion: [%s]}}, details: {findings: {suspects: [], switches: [], services: [], congestion: [%s{link: edge0}]}}}"
                .formatted(listed, listed));

    assertThat(health.getLinkHealth(TOPOLOGY.findLink("edge0")).state())
        .as("state after a truncated finding")
        .isNotEqualTo(State.HEALTHY);
  }

  @Test
  void marksASlowHostThatTheDiagnosticsDoNotList() {
    FabricHealth health = createHealthWithLinkSet("{details: {slow_host_links: '%s'}}", "edge1");

    assertThat(Stream.of("h0", "h1"))
        .filteredOn(
            name -> health.getDeviceHealth(TOPOLOGY.findDevice(name)).state() == State.SUSPECT)
        .containsExactly("h1");
  }

  @Test
  void marksAnUnmonitoredLinkThatIsNotAmongTheExamples() {
    FabricHealth health =
        createHealthWithLinkSet("{details: {diagnostics: {unmonitored: {links: '%s'}}}}", "edge1");

    assertThat(Stream.of("edge0", "edge1"))
        .map(id -> health.getLinkHealth(TOPOLOGY.findLink(id)).state())
        .containsExactly(State.HEALTHY, State.UNKNOWN);
  }

  @Test
  void reportsThePeakLoadOfRecentWindows() {
    String congestion = "{window: {findings: {congestion: [{link: edge0, utilization: %s}]}}}";
    FabricHealth health =
        createHealth(List.of(), "{}", congestion.formatted(0.2), congestion.formatted(0.97));

    assertThat(health.getLinkHealth(TOPOLOGY.findLink("edge0")).reason()).contains("97%");
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOWS", "PUBLICATION_LAG"})
  void derivesNoStateFromAStaleWindow(GapCause cause) {
    Verdict verdict = createVerdict("{window: {findings: {congestion: [{link: edge0}]}}}");
    FabricHealth health =
        new FabricHealth(
            TOPOLOGY,
            new FabricSnapshot(
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(verdict.window()),
                List.of(),
                verdict,
                null,
                cause));

    assertThat(Stream.of("h0", "s0", "s1"))
        .map(name -> health.getDeviceHealth(TOPOLOGY.findDevice(name)).state())
        .containsOnly(State.UNKNOWN);
    assertThat(health.getLinkHealth(TOPOLOGY.findLink("edge0")).state()).isEqualTo(State.UNKNOWN);
  }

  @Test
  void countsALinkAsImpairedWhileTheDetectorKeepsItsClosedAlarm() {
    FabricHealth health =
        createHealth(List.of(), "{details: {links: [{link: core1, status: alarm}]}}");

    assertThat(Stream.of("core1", "edge0")).filteredOn(health::isImpaired).containsExactly("core1");
  }

  @Test
  void reportsTheFullestLinkOfASwitchAndDoesNotRuleOutAFault() {
    FabricHealth health =
        createHealth(
            List.of(),
            "{window: {findings: {congestion: [{link: core1, utilization: 0.6}, {link: edge0, utilization: 1}, {link: edge1, utilization: 0.3}]}}}");

    assertThat(health.getDeviceHealth(TOPOLOGY.findDevice("s0")).reason())
        .contains("100%", "can hide a fault");
    assertThat(health.getDeviceHealth(TOPOLOGY.findDevice("s1")).reason()).contains("60%");
  }

  @Test
  void advisoryMarksItsLinksAndItsDeviceInAnIncompleteWindow() {
    AdvisoryChange advisory =
        AdvisoryChange.raise(List.of("core1"), AdvisoryCause.SWITCH, new Evidence(9, 5, 1))
            .withDevice("s0");
    FabricHealth health = createHealth(List.of(advisory), "{window: {status: incomplete}}");

    assertThat(health.getLinkHealth(TOPOLOGY.findLink("core1")).state()).isEqualTo(State.ADVISORY);
    assertThat(health.getDeviceHealth(TOPOLOGY.findDevice("s0")).reason())
        .startsWith("Advisory A1")
        .endsWith("s0 itself may be at fault.");
    assertThat(Stream.of("core1", "edge0")).filteredOn(health::isImpaired).containsExactly("core1");
  }

  private static FabricHealth createHealth(
      List<AdvisoryChange> advisories, String... changesLatestFirst) {
    List<Verdict> verdicts =
        Stream.of(changesLatestFirst).map(FabricHealthTest::createVerdict).toList();
    Verdict latest = verdicts.getFirst();
    return new FabricHealth(
        TOPOLOGY,
        new FabricSnapshot(
            List.of(),
            List.of(),
            new AdvisoryFeed().apply(latest.window(), advisories),
            List.of(),
            verdicts.stream().map(Verdict::window).toList(),
            verdicts.stream()
                .skip(1)
                .flatMap(verdict -> Stream.ofNullable(verdict.details().findings()))
                .toList(),
            latest,
            null,
            null));
  }

  private static FabricHealth createHealthWithLinkSet(String changeFormat, String linkId) {
    BitSet links = new BitSet();
    links.set(TOPOLOGY.findLink(linkId));
    Verdict verdict = createVerdict(changeFormat.formatted(LinkSet.encodeLinks(links).runs()));
    RoutingHistory history = new RoutingHistory();
    history.advanceWatermark(1);
    return new FabricHealth(
        TOPOLOGY,
        new FabricSnapshot(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(verdict.window()),
            List.of(),
            verdict,
            history.getView(TOPOLOGY, 0, 1),
            null));
  }

  private static Verdict createVerdict(String change) {
    JsonNode merged =
        Yaml.MAPPER.readerForUpdating(Yaml.MAPPER.readTree(HEALTHY_VERDICT)).readValue(change);
    return Json.MAPPER
        .readerFor(Verdict.class)
        .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .readValue(merged);
  }
}
