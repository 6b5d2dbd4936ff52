package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static io.waveline.server.TestBrowser.DESKTOP_WIDTH;
import static io.waveline.server.TestBrowser.PHONE_WIDTH;
import static io.waveline.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.fabric.Topology;
import io.waveline.server.TestBrowser;
import io.waveline.server.local.ClusterDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/**
 * Follows one fault through the console and the commands, on three analyzer processes that get flow
 * records. The records are replayed in parts, so that each step sees a known time.
 */
@Timeout(600)
class ComplaintToRepairTest {
  private static final String SCENARIO = "src/test/resources/complaint-to-repair.yaml";
  private static final long START_MS = 1_799_000_000_000L;
  private static final long HEALTHY_MS = START_MS + 40_000;
  private static final long FAULTY_MS = START_MS + 70_000;
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final List<Integer> WIDTHS = List.of(DESKTOP_WIDTH, PHONE_WIDTH);

  @AutoClose private final TestBrowser browser = new TestBrowser();
  @AutoClose private TemporaryCluster cluster;
  private ClusterDirectory directory;
  private List<URI> endpoints;
  private String target;
  private String faultyLink;
  private String healthyLink;
  private String hostLink;
  private String host;
  private String remoteHost;

  @Test
  void leadsFromAComplaintToAVerifiedRepair() throws Exception {
    startCluster();
    replayUntil(80);
    requestDrain(DESKTOP_WIDTH, faultyLink);
    requestDrain(PHONE_WIDTH, healthyLink);
    requestDrain(PHONE_WIDTH, hostLink);
    replayUntil(110);
    assertThat(runCommand(0, "drain", "list", "--all", target))
        .containsPattern(faultyLink + " +granted")
        .containsPattern(healthyLink + " +granted");
    browser.waitForText("It is the only link of host " + host);
    checkPage("", "Drain it before", "Open drains", faultyLink, healthyLink, MARKUP);
    assertThat(browser.findElements(By.cssSelector(".tile.bad"))).hasSize(1);

    replayUntil(180);
    checkPage("drains", "not helped", "Undo it.", "The traffic recovered.", "2 of 4", "refused");
    assertThat(runCommand(0, "drain", "list", target))
        .containsPattern(faultyLink + " +drained +recovered")
        .containsPattern(healthyLink + " +drained +not_helped")
        .doesNotContain("refused");
    assertThat(runCommand(2, "drain", "request", faultyLink, "--reason=again", target))
        .contains("of this link is open");
    openPage(PHONE_WIDTH, "link?id=" + healthyLink);
    browser.waitForText("Release the drain");
    browser.sendKeys(By.xpath("//button[.='Release the drain']"), Keys.ENTER);
    browser.waitForText("An operator released it.", "Request a drain");

    replayUntil(310);
    checkPage("link?id=" + faultyLink, "The link is healthy. Since its return", "verified");
    assertThat(runCommand(0, "drain", "budget", "--per-hour=2", target))
        .containsPattern(" 2 +2\\b");
    checkPastFault();
    checkCommandsAtPastTimes();
    checkOutage();
  }

  private void checkPastFault() throws Exception {
    for (int width : WIDTHS) {
      openPage(width, "paths");
      browser.waitForText("Enter two hosts");
      browser.sendKeys(By.name("source"), host + ".example.net:443");
      browser.sendKeys(By.name("destination"), remoteHost + Keys.ENTER);
      browser.waitForText("No sign of it");
      browser.sendKeys(By.name("time"), "2027-01-03 18:14:30" + Keys.ENTER);
      browser.waitForText("Probably: link " + faultyLink, "Showing 2027-01-03 18:14:30 UTC");
      browser.assertFitsWidth(width);

      browser.sendKeys(By.linkText("Overview"), Keys.ENTER);
      browser.waitForText("Open alarms at 2027-01-03 18:14:30 UTC", faultyLink, "Certainty is");
      browser.assertFitsWidth(width);
      browser.sendKeys(By.cssSelector(".tile.bad"), Keys.ENTER);
      browser.waitForText("Pod of", faultyLink);
      browser.sendKeys(By.name("query"), host + ".example.net:443" + Keys.ENTER);
      browser.waitForText("Devices matching", hostLink);
      browser.assertFitsWidth(width);
    }
  }

  private void checkCommandsAtPastTimes() {
    assertThat(runCommand(0, "paths", host, remoteHost, target)).contains("No sign of it");
    assertThat(runCommand(0, "paths", host, remoteHost + ":5432", "--time", FAULTY_MS, target))
        .contains("Probably: link " + faultyLink);
    assertThat(
            runCommand(0, "paths", "--json", host, remoteHost, "--time", FAULTY_MS, target).lines())
        .map(Json.MAPPER::readTree)
        .filteredOn(line -> line.path("state").asString().equals("alarm"))
        .map(line -> line.path("link").asString())
        .containsExactly(faultyLink);
    assertThat(runCommand(2, "paths", host, "absent", target)).contains("absent");
    assertThat(runCommand(2, "paths", host, remoteHost, "--time=2026-01-01T00:00:00Z", target))
        .contains("before the retained history");

    assertThat(runCommand(0, "explain", faultyLink, "--time=2027-01-03T18:14:30Z", target))
        .contains("open since", "SLOW FLOW");
    assertThat(runCommand(0, "explain", faultyLink, "--time", HEALTHY_MS, target))
        .contains("healthy")
        .doesNotContain("open since");
    assertThat(runCommand(2, "explain", faultyLink, "--time=noon", target))
        .contains("--time", "noon");
  }

  private void checkOutage() throws Exception {
    openPage(PHONE_WIDTH, "drains");
    browser.waitForText("Budget now");
    for (int node : new int[] {1, 2}) {
      long pid = Long.parseLong(Files.readString(directory.getPidFile(node)).strip());
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    }
    browser.waitForText("Monitoring has stopped on this analyzer.", "analyzer 1", "analyzer 2");
    assertThat(browser.getTitle()).isEqualTo("Monitoring stopped – Waveline");
    for (int width : WIDTHS) {
      browser.setWidth(width);
      browser.assertFitsWidth(width);
    }
  }

  private void startCluster() throws Exception {
    cluster = new TemporaryCluster();
    Path dataset = simulateDataset("dataset");
    JsonNode truth = Json.MAPPER.readTree(Files.readAllBytes(dataset.resolve("truth.json")));
    faultyLink = truth.at("/faults/0/link").asString();
    healthyLink = truth.at("/events/1/link").asString();
    Topology topology = Topology.load(dataset);
    int edge = findHostLink(topology, faultyLink);
    hostLink = topology.getLinkId(edge);
    host = topology.getDeviceName(topology.getSourceDevice(2 * edge));
    remoteHost =
        topology.getDeviceName(topology.getSourceDevice(2 * findHostLink(topology, healthyLink)));
    Path root = cluster.start(3, dataset);
    directory = ClusterDirectory.open(root);
    endpoints = directory.readEndpoints();
    target = "--cluster=" + root;
  }

  /** Returns the link of a host in the rack of {@code uplinkId}. */
  private static int findHostLink(Topology topology, String uplinkId) {
    int rack = topology.getSourceDevice(2 * topology.findLink(uplinkId));
    return IntStream.range(0, topology.getHostLinkCount())
        .filter(link -> topology.getTargetDevice(2 * link) == rack)
        .findFirst()
        .orElseThrow();
  }

  private Path simulateDataset(String name) {
    runCommand(0, "simulate", SCENARIO, "--output", cluster.resolve(name));
    return cluster.resolve(name);
  }

  /** Starts from the beginning each time, because later messages need the earlier templates. */
  private void replayUntil(int endS) throws IOException {
    Path dataset = simulateDataset("until-" + endS);
    Captures.rewriteCaptures(
        dataset, datagram -> datagram.captureTimeUs / 1000 < START_MS + 1000L * endS);
    runCommand(0, "replay", dataset, "--speed=0", target);
  }

  /** Leaves the request pending, because no window follows yet. */
  private void requestDrain(int width, String link) throws Exception {
    openPage(width, "link?id=" + link);
    browser.waitForText("Request a drain");
    browser.sendKeys(By.name("reason"), MARKUP + Keys.ENTER);
    waitUntil(() -> runCommand(0, "drain", "list", target).contains(" " + link + " "));
  }

  private void checkPage(String page, String... expectedTexts) throws Exception {
    for (int width : WIDTHS) {
      openPage(width, page);
      browser.waitForText(expectedTexts);
      browser.assertFitsWidth(width);
    }
  }

  private void openPage(int width, String page) {
    browser.leaveConsole();
    browser.setWidth(width);
    browser.get(endpoints.getFirst().resolve("/#/" + page).toString());
  }
}
