package io.waveline.server;

import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.recover;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.Evidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** From a complaint or an alarm to its place in the fabric, in headless Chromium. */
@Tag("integration")
class ConsoleInvestigationTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @AutoClose private static TestBrowser browser;
  @AutoClose private TwoPodCluster cluster;

  @BeforeAll
  static void startBrowser() {
    browser = new TestBrowser();
  }

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TwoPodCluster(directory, 1);
    cluster.sendRoutes(3);
  }

  @AfterEach
  void leaveConsole() {
    browser.leaveConsole();
  }

  @ParameterizedTest
  @ValueSource(ints = {TestBrowser.DESKTOP_WIDTH, TestBrowser.PHONE_WIDTH})
  void findsTheLinkThatSlowedTwoHostsTenMinutesAgo(int width) throws Exception {
    cluster.sendRoutes(122);
    cluster.publishWindow(0);
    cluster.publishWindow(1, raise("up1"));
    cluster.nodes.publishWindow(2, recover("up1"));
    cluster.publishGap(3, 120);
    cluster.publishWindow(120);
    openConsole(width);

    browser.sendKeys(By.linkText("Paths"), Keys.ENTER);
    browser.waitForText("Enter two hosts");
    browser.sendKeys(By.name("source"), "web");
    browser.sendKeys(By.name("destination"), MARKUP + Keys.ENTER);
    browser.waitForText("got '" + MARKUP + "'");
    replaceText("destination", "10.0.1.1:5432");
    browser.waitForText("No sign of it: all 10 links", "superseded: recovered");
    assertThat(browser.findElements(By.cssSelector(".paths line.good"))).hasSize(10);
    assertThat(countDistinctLines()).as("parallel cables are drawn apart").isEqualTo(10);

    browser.sendKeys(By.cssSelector("[aria-label='10 minutes earlier']"), Keys.ENTER);
    browser.waitForText("Probably: link up1, which carries 75%", "Showing 2023-11-14 22:13:25 UTC");
    assertThat(browser.getTitle()).endsWith("at 2023-11-14 22:13:25 UTC");
    assertThat(browser.findElements(By.cssSelector(".paths [data-key=up1] line.bad"))).hasSize(1);
    browser.assertFitsWidth(width);

    browser.sendKeys(By.cssSelector("td a[href^='#/link?id=up1&time_ms']"), Keys.ENTER);
    browser.waitForText("Link up1 alarm", "State at 2023-11-14 22:13:25 UTC");
    browser.sendKeys(By.linkText("spine"), Keys.ENTER);
    browser.waitForText("Device spine alarm", "Showing 2023-11-14 22:13:25 UTC");
    browser.sendKeys(By.name("query"), "up1" + Keys.ENTER);
    browser.waitForText("Links matching", "Alarm for");
    browser.sendKeys(By.linkText("Health"), Keys.ENTER);
    browser.waitForText("A fault can be named on 11 of 11 links", "at present");

    replaceText("time", "2023-11-14T23:15+01:00");
    browser.waitForText("A fault can be named on 0 of 11 links", "Showing 2023-11-14 22:15:00 UTC");
    replaceText("time", "2023-11-01 10:00");
    browser.waitForText("is before the retained history");
    browser.sendKeys(By.linkText("Show the present"), Keys.ENTER);
    browser.waitForText("A fault can be named on 11 of 11 links");
    assertThat(browser.getText()).doesNotContain("Showing");
  }

  @ParameterizedTest
  @ValueSource(ints = {TestBrowser.DESKTOP_WIDTH, TestBrowser.PHONE_WIDTH})
  void showsWhatEventsShareAndRanksASuspectedFaultFirst(int width) throws Exception {
    cluster.nodes.commitWindow(
        0,
        cluster.createDetails(),
        List.of(
            AdvisoryChange.raise(
                List.of("web0"), AdvisoryCause.HOST_OR_LINK, new Evidence(900, 800, 1)),
            AdvisoryChange.raise(
                List.of("rack1"), AdvisoryCause.SUSPECTED_FAULT, new Evidence(90, 20, 1)),
            AdvisoryChange.raise(
                List.of("db0"), AdvisoryCause.INCOMPLETE_WINDOW, new Evidence(90, 30, 1))),
        raise("down0"),
        raise("down1"),
        raise("member0"));
    openConsole(width);

    assertThat(listCells("What the open events share", "Shared"))
        .containsExactly("Device agg1", "Pod of agg0", "Device tor2");
    assertThat(listCells("Open advisories", "Advisory")).containsExactly("A2", "A3", "A1");
    assertThat(listCells("Open advisories", "Certainty").get(1)).isEqualTo("not measured");
    assertThat(listCells("Open alarms", "Certainty")).hasSize(3).containsOnly("See its tests");
    assertThat(listCells("Open advisories", "Certainty").getFirst())
        .matches("[\\d.]+% to [\\d.]+%");
    assertThat(browser.findElements(By.className("tile")))
        .map(tile -> tile.getDomAttribute("title"))
        .containsExactly(
            "Core of west: 0 alarms, 0 advisories, 0 of 0 links monitored",
            "Pod of agg0: 0 alarms, 2 advisories, 6 of 6 links monitored",
            "Pod of agg1: 3 alarms, 1 advisory, 5 of 5 links monitored");
    browser.assertFitsWidth(width);

    browser.sendKeys(By.linkText("3 alarms"), Keys.ENTER);
    browser.waitForText("Events that share: Device agg1", "member0", "No open advisories.");
    browser.navigate().back();
    browser.waitForText("What the open events share");
    browser.sendKeys(By.cssSelector(".tile.bad"), Keys.ENTER);
    browser.waitForText("Pod of agg1 in west", "down1", "A3");
    assertThat(browser.findElements(By.cssSelector(".tile.bad")))
        .map(WebElement::getText)
        .containsExactly("agg1", "tor2");
    browser.assertFitsWidth(width);
  }

  @ParameterizedTest
  @ValueSource(strings = {"button", "time field", "step"})
  void usesTheTypedHostsAndTheTypedTimeTogether(String control) throws Exception {
    cluster.sendRoutes(122);
    cluster.publishWindow(0);
    cluster.publishWindow(1, raise("up1"));
    cluster.nodes.publishWindow(2, recover("up1"));
    cluster.publishGap(3, 120);
    cluster.publishWindow(120);
    openConsole(TestBrowser.DESKTOP_WIDTH);
    browser.sendKeys(By.linkText("Paths"), Keys.ENTER);
    browser.waitForText("Enter two hosts");
    browser.sendKeys(By.name("source"), "web");
    browser.sendKeys(By.name("destination"), "10.0.1.1");
    browser.sendKeys(
        By.name("time"), control.equals("step") ? "2023-11-14 22:14:25" : "2023-11-14 22:13:25");

    browser.sendKeys(
        switch (control) {
          case "button" -> By.cssSelector("main button");
          case "time field" -> By.name("time");
          default -> By.cssSelector("[aria-label='1 minute earlier']");
        },
        Keys.ENTER);

    browser.waitForText("Probably: link up1", "Showing 2023-11-14 22:13:25 UTC");
  }

  private void openConsole(int width) throws Exception {
    browser.setWidth(width);
    browser.get("http://127.0.0.1:" + cluster.nodes.getHttpPort(0));
    browser.waitForText("Each tile is a pod");
  }

  private static void replaceText(String inputName, String text) {
    browser.findElement(By.name(inputName)).clear();
    browser.sendKeys(By.name(inputName), text + Keys.ENTER);
  }

  private static long countDistinctLines() {
    return browser.findElements(By.cssSelector(".paths line")).stream()
        .map(WebElement::getRect)
        .distinct()
        .count();
  }

  private static List<String> listCells(String section, String column) {
    return browser
        .findElements(
            By.cssSelector("[data-key='%s'] [data-label='%s']".formatted(section, column)))
        .stream()
        .map(WebElement::getText)
        .toList();
  }
}
