package io.waveline.server;

import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.recover;
import static io.waveline.server.TestCluster.waitUntil;
import static io.waveline.server.TwoPodCluster.getStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.Command;
import io.waveline.common.Json;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.DetectableLosses;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.Symptom;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import tools.jackson.databind.node.ObjectNode;

/** Compares the counts, times and states on the console's pages with what a node has published. */
@Tag("integration")
class ConsoleStatementsTest {
  @AutoClose private static TestBrowser browser;
  @AutoClose private TwoPodCluster cluster;

  @BeforeAll
  static void startBrowser() {
    browser = new TestBrowser();
  }

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TwoPodCluster(directory, 1);
    cluster.sendRoutes(20);
  }

  @AfterEach
  void leaveConsole() {
    browser.leaveConsole();
  }

  @Test
  void countsEveryEventOfASharedPart() throws Exception {
    cluster.publishWindow(0, raise("up0"), raise("up1"), raise("down0"), raise("member0"));

    openPage("");
    assertThat(listTexts("[data-label=Shared]")).containsExactly("Device spine", "Device agg1");
    assertThat(listTexts("[data-label=Events]")).containsExactly("3 alarms", "2 alarms");
    openPage("group?scope=device&name=agg0");
    assertThat(listTexts("[data-label=Link]")).containsExactlyInAnyOrder("up0", "up1");
  }

  @Test
  void roundsTheSpanOfOnsetsUp() throws Exception {
    cluster.publishWindow(
        0,
        raise("up0").withSymptom(Symptom.LOSS, getStartMs(0) - 145_000),
        raise("up1").withSymptom(Symptom.LOSS, getStartMs(0)));

    assertThat(openPage("")).contains("Within 3 min from");
  }

  @Test
  void countsALinkBetweenRegionsForBothEnds() throws Exception {
    cluster.setInventory(
        TwoPodCluster.DEVICES + "remote,spine,east,10.9.0.7,murmur3,3,,\n",
        TwoPodCluster.LINKS + "wan,spine,9,remote,1,100,,\n");
    cluster.publishWindow(0, raise("wan"));

    openPage("");
    assertThat(listTexts(".tile.bad")).hasSize(2).allMatch(text -> text.startsWith("Core"));
  }

  @Test
  void keepsThePresentApartFromASelectedTime() throws Exception {
    cluster.publishWindow(0);
    cluster.nodes.publishWindow(1, raise("up1"));

    String text = openPage("link?id=up1&time_ms=" + getStartMs(0));

    assertThat(text).doesNotContain("raised: ").contains("Now: Monitoring has stopped");
    assertThat(browser.getTitle()).startsWith("Now: (1) ").endsWith("at 2023-11-14 22:13:20 UTC");
    assertThat(browser.findElement(By.className("brand")).getDomAttribute("href"))
        .endsWith("time_ms=" + getStartMs(0));
  }

  @Test
  void claimsNoDetectableLossOnALinkThatIsNotMonitored() throws Exception {
    Details details = cluster.createDetails("rack0");
    ObjectNode diagnostics = Json.MAPPER.valueToTree(details.diagnostics());
    diagnostics.putPOJO(
        "detectable_losses",
        new DetectableLosses(0.0005, DetectableLosses.encodeSteps(new byte[11])));
    cluster.nodes.publishWindow(
        0,
        new Details(
            List.of(),
            30,
            0,
            Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(diagnostics), Diagnostics.class)));
    startMaintenance("up0", 0);

    assertThat(openPage("link?id=down0")).contains("within 120 s: 0.05%");
    for (String link : List.of("down1", "up0", "rack0")) {
      assertThat(openPage("link?id=" + link)).contains("within 120 s: none is known");
    }
  }

  @Test
  void showsTheDrainsOfAReplayedTime() throws Exception {
    cluster.publishWindow(0);
    long requestedMs = getPublishedMs(0) + 1;
    requestDrain("up0", requestedMs);
    waitUntil(() -> System.currentTimeMillis() > requestedMs + 1);
    cluster.publishWindow(1);
    cluster.nodes.getNode(0).commit(new Command.ReleaseDrain("T-1", getPublishedMs(1) + 1));

    assertThat(openPage("drains?time_ms=" + getStartMs(0))).doesNotContain("T-1");
    assertThat(openPage("link?id=up0&time_ms=" + getStartMs(0))).doesNotContain("T-1");
    assertThat(openPage("drains?time_ms=" + getStartMs(1)))
        .contains("T-1")
        .doesNotContain("No open drains");
    assertThat(openPage("drains?time_ms=" + getStartMs(100))).contains("is not published yet");
  }

  @Test
  void countsAnAgeFromTheLatestReplayedWindowAndRefusesAnInvalidDate() throws Exception {
    cluster.publishWindow(0);
    cluster.publishWindow(1);
    openPage("");

    browser.sendKeys(By.name("time"), "10s" + Keys.ENTER);
    assertThat((String) browser.executeScript("return location.hash"))
        .endsWith("time_ms=" + getStartMs(0));

    openPage("");
    browser.sendKeys(By.name("time"), "2023-02-31 10:00" + Keys.ENTER);
    assertThat((String) browser.executeScript("return location.hash")).doesNotContain("time_ms");
  }

  @Test
  void dimsThePageUntilTheAnswerForAnotherTimeArrives() throws Exception {
    cluster.publishWindow(0);
    openPage("");

    browser.executeAsyncScript(
        "fetch = () => new Promise(() => {});"
            + "addEventListener('hashchange', () => arguments[1]());"
            + "dispatchEvent(new Event('refresh'));"
            + "location.hash = '#/?time_ms=' + arguments[0]",
        getStartMs(0));

    assertThat(browser.findElements(By.cssSelector("main.stale"))).hasSize(1);
    assertThat(browser.getText()).contains("Showing 2023-11-14 22:13:20 UTC");
  }

  @Test
  void offersNoSecondRequestWhileADrainIsPending() throws Exception {
    cluster.publishWindow(0);
    // A request that is dated ahead cannot time out during the test.
    requestDrain("up0", System.currentTimeMillis() + 3_600_000);

    assertThat(openPage("link?id=up0")).contains("Still waiting").doesNotContain("Request a drain");
  }

  @Test
  void labelsEachFormAndDatesAnUnansweredRequest() throws Exception {
    cluster.publishWindow(0, raise("up0"));
    openPage("link?id=up0");
    assertThat(browser.findElements(By.cssSelector("main input")))
        .map(input -> input.getDomAttribute("placeholder"))
        .containsExactly("Reason to supersede the alarm", "Reason to request a drain");

    cluster.nodes.stopNode(0);
    browser.sendKeys(By.name("reason"), "optic" + Keys.ENTER);

    waitUntil(() -> !listTexts("form [role=status]").getLast().isEmpty());
    assertThat(listTexts("form [role=status]").getLast()).contains("was not confirmed by");
  }

  @Test
  void showsTheMaintenanceOfAnAlarmedLinkAndAScheduledOne() throws Exception {
    cluster.publishWindow(0, raise("up0"));
    startMaintenance("up0", 0);
    startMaintenance("up1", getStartMs(720));

    assertThat(openPage("link?id=up0")).contains("Link up0 alarm", "work on up0");
    assertThat(openPage("paths?source=web&destination=db")).contains("work on up0");
    assertThat(openPage(""))
        .contains("work on up0", "work on up1", "Scheduled for 2023-11-14 23:13:20 UTC");
  }

  @Test
  void marksEveryWindowThatRaisedAnAlarm() throws Exception {
    cluster.publishWindow(0, raise("up0"));
    cluster.publishWindow(1, recover("up0"));
    cluster.publishWindow(
        2,
        IntStream.range(0, 21).mapToObj(index -> raise("L" + index)).toArray(AlarmChange[]::new));

    openPage("");
    assertThat(browser.findElements(By.cssSelector("svg rect.bad"))).hasSize(2);
  }

  @Test
  void linksAnEventToTheTimeInItsText() throws Exception {
    cluster.publishWindow(0, raise("up0"));

    openPage("paths?source=web&destination=db");
    assertThat(browser.findElement(By.linkText("2023-11-14 22:13:25 UTC")).getDomAttribute("href"))
        .endsWith("time_ms=" + getStartMs(1));
  }

  @Test
  void deniesNoEvidenceOfACongestedLink() throws Exception {
    List<Findings.Congestion> congestion = List.of(new Findings.Congestion("db0", 1));
    Findings findings = new Findings(List.of(), congestion, List.of(), List.of());
    cluster.nodes.publishWindow(
        0, new Details(List.of(), 30, 0, cluster.createDetails().diagnostics(), findings, null));

    assertThat(openPage("link?id=db0"))
        .contains("Link db0 congested")
        .doesNotContain("no notable evidence");
    assertThat(openPage("")).contains("is not the direction of its load");
  }

  @Test
  void statesNoCountOfSparseLinksForAWindowWithoutRecords() throws Exception {
    cluster.publishWindow(0);
    cluster.publishGap(1, 3);

    assertThat(openPage("health"))
        .contains("Links with too few records: unknown", "0 connections from senders");
  }

  @Test
  void countsAGapInTheSilenceOfAnExporter() throws Exception {
    silenceExporter();
    cluster.publishWindow(0);
    cluster.publishGap(1, 7);

    assertThat(openPage("health?time_ms=" + getStartMs(0))).contains("silent for 10 s");
    assertThat(openPage("health?time_ms=" + getStartMs(6))).contains("silent for 40 s");
  }

  @Test
  void blamesNoExporterForASkippedWindow() throws Exception {
    cluster.publishWindow(0);
    silenceExporter();
    cluster.publishSkippedWindow(1);

    assertThat(openPage("health?time_ms=" + getStartMs(1)))
        .contains("The exporters' state is unknown")
        .doesNotContain("Silent");
    assertThat(openPage("link?id=up0&time_ms=" + getStartMs(1))).contains("The cluster skipped");
  }

  @Test
  void datesATimeOfDayWithAnOffsetByItsLatestOccurrence() throws Exception {
    cluster.publishWindow(0);
    cluster.publishWindow(1);

    for (String text : List.of("22:13:20", "07:13:20+09:00", "23:13:20-23:00")) {
      openPage("");
      browser.sendKeys(By.name("time"), text + Keys.ENTER);
      assertThat((String) browser.executeScript("return location.hash"))
          .as(text)
          .endsWith("time_ms=" + getStartMs(0));
    }
  }

  @Test
  void namesThePortsThatACongestedLinkHadAtTheSelectedTime() throws Exception {
    Findings findings =
        new Findings(List.of(), List.of(new Findings.Congestion("up0", 1)), List.of(), List.of());
    cluster.nodes.publishWindow(
        0, new Details(List.of(), 30, 0, cluster.createDetails().diagnostics(), findings, null));
    cluster.setLinks(TwoPodCluster.LINKS.replace("up0,agg0,1,spine,1", "up0,agg0,777,spine,777"));
    cluster.publishWindow(1);

    assertThat(openPage("")).contains("777");
    assertThat(openPage("?time_ms=" + getStartMs(0))).contains("up0").doesNotContain("777");
  }

  @Test
  void countsTheLinksOfAPastWindowsTopology() throws Exception {
    cluster.nodes.publishWindow(0);
    cluster.setLinks(TwoPodCluster.LINKS + "up2,agg0,3,spine,5,100,,\n");
    cluster.nodes.publishWindow(1);

    assertThat(openPage("health?time_ms=" + getStartMs(0)))
        .contains("on 0 of 11 links by an alarm", "at most an advisory");
  }

  /** Loads {@code page} in a new document, and returns the text after the first rendering. */
  private String openPage(String page) throws Exception {
    browser.get("about:blank");
    browser.get("http://127.0.0.1:" + cluster.nodes.getHttpPort(0) + "/#/" + page);
    waitUntil(
        () -> !browser.findElements(By.cssSelector("main > *, #error:not([hidden])")).isEmpty());
    return browser.getText();
  }

  private static List<String> listTexts(String selector) {
    return browser.findElements(By.cssSelector(selector)).stream()
        .map(WebElement::getText)
        .toList();
  }

  private void silenceExporter() {
    cluster.nodes.silentExporters =
        List.of(new ExporterReport.Exporter("10.9.0.1", "tor0", 0, 100, 10_000));
  }

  private long getPublishedMs(int window) throws Exception {
    return cluster.getLines("windows").get(window).path("published_ms").asLong();
  }

  private void requestDrain(String link, long timeMs) {
    NodeAccess node = cluster.nodes.getNode(0);
    Topology topology = node.loadTopology();
    DrainTarget target = DrainTarget.of(topology, topology.findLink(link));
    assertThat(node.commit(new Command.RequestDrain(new DrainRequest("T-1", target, "r", timeMs))))
        .isTrue();
  }

  private void startMaintenance(String link, long startMs) throws Exception {
    Map<String, Object> body =
        Map.of(
            "link", link, "reason", "work on " + link, "start_ms", startMs, "duration_ms", 60_000);
    assertThat(
            cluster
                .nodes
                .send("POST", "/api/v1/maintenance", Json.MAPPER.writeValueAsString(body))
                .statusCode())
        .isEqualTo(200);
  }
}
