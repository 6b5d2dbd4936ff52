package io.waveline.server;

import static io.waveline.server.TestCluster.FIRST_WINDOW_MS;
import static io.waveline.server.TestCluster.ODD_LINK;
import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Authority;
import io.waveline.runtime.security.Credentials;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Symptom;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.logging.LogType;

/** An operator's way through the console, in headless Chromium. */
@Tag("integration")
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String WATERMARK = "{\"time_ms\":1700000060000,\"watermark\":true}";

  @TempDir Path directory;
  @AutoClose private static TestBrowser browser;

  @BeforeAll
  static void startBrowser() {
    browser = new TestBrowser();
  }

  @AfterEach
  void leaveConsole() {
    browser.leaveConsole();
  }

  @Test
  void explainsAndSupersedesAnAlarmAndKeepsNamesAsText() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      cluster.send("POST", "/api/v1/routes", WATERMARK);
      browser.manage().logs().get(LogType.BROWSER);
      String url = "http://127.0.0.1:" + cluster.getHttpPort(0);
      browser.get(url);
      browser.waitForText("No window is published yet.");
      cluster.publishWindow(
          0,
          createDetails(),
          raise(ODD_LINK)
              .withSymptom(Symptom.LOSS, FIRST_WINDOW_MS - 10_000)
              .withExplanation(createDetails().links().getFirst()));

      browser.navigate().refresh();
      browser.waitForText(
          "20 of 100 flows slow, 1.5 expected",
          "s0 ifindex 2",
          "s1 ifindex 2",
          "west",
          "Packet loss",
          "2023-11-14 22:13:10 UTC");
      assertThat(browser.findElements(By.cssSelector("svg rect.bad"))).hasSize(1);
      cluster.publishWindow(1);
      browser.sendKeys(By.linkText(ODD_LINK), Keys.ENTER);
      browser.waitForText(
          "Link " + ODD_LINK,
          "tor in west",
          "slow in one direction",
          "load is 4%",
          "10.0.0.1:40000",
          "edge0 › " + ODD_LINK);
      browser.sendKeys(By.name("comment"), MARKUP + Keys.ENTER);
      browser.waitForText("superseded: operator (" + MARKUP + ")");
      assertThat(browser.findElement(By.cssSelector("[data-label=Time]")).getText())
          .doesNotStartWith("2023");
      assertThat(browser.findElements(By.cssSelector("main b, main img"))).isEmpty();
      assertThat(cluster.get("/api/v1/alarms/open").body()).isEmpty();

      browser.sendKeys(By.name("query"), "10.0.1.1" + Keys.ENTER);
      browser.waitForText("Links matching", "edge1");
      browser.sendKeys(By.linkText("s1"), Keys.ENTER);
      browser.waitForText(
          "Device s1 suspect", "has not recovered", "still learning", "core1", ODD_LINK);
      cluster.publishAdvisory(2, true);
      browser.refreshPage();
      browser.waitForText("Device s1 advisory", "either h1 or its link is at fault");
      browser.sendKeys(By.linkText("A1"), Keys.ENTER);
      browser.waitForText("What to do", "State\nOpen", "No connection to h1 is answered.", "edge1");
      cluster.publishAdvisory(3, false);
      browser.refreshPage();
      browser.waitForText("State\nSuperseded", "superseded: recovered");
      cluster.recordTiming(3, "routes", 1_250, "route feed <b>east</b>");
      browser.sendKeys(By.linkText("Health"), Keys.ENTER);
      browser.waitForText("Headroom\n75.0%", "routes 1.25 s for route feed <b>east</b>");
      assertThat(cluster.get("/metrics").body())
          .contains(
              "waveline_headroom_ratio 0.75",
              "waveline_stage_seconds_total{stage=\"routes\"} 1.25");
      browser.waitForText(
          "Exporters reporting\n2", "leader", "alive", "never changes its sequence number");
      cluster.publishWindow(4, createCongestion(0.97));
      cluster.publishWindow(5, createCongestion(0.4));
      browser.sendKeys(By.linkText("Overview"), Keys.ENTER);
      browser.waitForText("peak load 97.0%", "s0 Ethernet1/7");
      assertThat(browser.manage().logs().get(LogType.BROWSER))
          .noneMatch(entry -> entry.getLevel().equals(Level.SEVERE));

      browser.get(url + "/#/link?id=absent");
      browser.waitForText("Not found: the topology has no link 'absent'");
    }
  }

  @Test
  void refreshesWithoutDisturbingTheOperatorOnAPhone() throws Exception {
    browser.setWidth(TestBrowser.PHONE_WIDTH);
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      cluster.send("POST", "/api/v1/routes", WATERMARK);
      cluster.publishWindow(0, createDetails(), raise(ODD_LINK));
      browser.get(
          "http://127.0.0.1:"
              + cluster.getHttpPort(0)
              + "/#/link?id="
              + URLEncoder.encode(ODD_LINK, UTF_8));
      browser.waitForText("Window ending 2023-11-14 22:13:25", "No link is monitored: ");
      assertThat(browser.evaluateNumber("document.documentElement.scrollWidth")).isEqualTo(375);
      assertThat(
              browser.evaluateNumber(
                  "document.querySelector('svg text').getBoundingClientRect().height"))
          .isGreaterThanOrEqualTo(12);

      browser.sendKeys(By.name("comment"), "half a sent");
      browser.executeScript("document.querySelector('.wide').scrollLeft = 90");
      cluster.publishWindow(1, createDetails());
      browser.waitForText("Window ending 2023-11-14 22:13:30");
      assertThat(browser.switchTo().activeElement().getDomProperty("value"))
          .isEqualTo("half a sent");
      assertThat(browser.evaluateNumber("document.querySelector('.wide').scrollLeft"))
          .isEqualTo(90);
      assertThat(browser.evaluateNumber("scrollY")).isPositive();

      browser.executeScript("location.hash = '#/'");
      browser.waitForText("Open alarms\n1");
      assertThat(browser.evaluateNumber("scrollY")).isZero();
      browser.executeScript("getSelection().selectAllChildren(document.querySelector('td a'))");
      cluster.publishWindow(2, raise("edge0"));
      browser.refreshPage();
      browser.waitForText("Open alarms\n2");
      assertThat(browser.executeScript("return String(getSelection())")).isEqualTo(ODD_LINK);

      cluster.publishWindow(
          3,
          IntStream.range(0, 21)
              .mapToObj(index -> raise("removed" + index))
              .toArray(AlarmChange[]::new));
      browser.refreshPage();
      browser.waitForText("1 to 20 of 23");
      assertThat(browser.findElements(By.linkText("edge0"))).isEmpty();
      browser.sendKeys(By.cssSelector("[aria-label='Next page of open alarms']"), Keys.ENTER);
      browser.sendKeys(By.cssSelector("[aria-label='Next page of alarms']"), Keys.ENTER);
      waitUntil(() -> browser.findElements(By.linkText("edge0")).size() == 2);
    }
    browser.refreshPage();
    browser.waitForText(
        "This analyzer does not answer.", "This page is from", " s ago.", "21 to 23 of 23");
    assertThat(browser.evaluateNumber("scrollY")).isGreaterThan(200);
    assertThat(
            browser.evaluateNumber("document.getElementById('error').getBoundingClientRect().top"))
        .isZero();
  }

  @Test
  void showsMaintenanceAndKeepsItsReasonAsText() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      cluster.send("POST", "/api/v1/routes", WATERMARK);
      cluster.publishWindow(0);
      cluster.send(
          "POST",
          "/api/v1/maintenance",
          Json.MAPPER.writeValueAsString(
              Map.of("link", "core1", "reason", MARKUP, "duration_ms", 60_000)));
      browser.get("http://127.0.0.1:" + cluster.getHttpPort(0));
      browser.waitForText("Links in maintenance raise no alarm", "2023-11-14 22:14:25 UTC", MARKUP);

      browser.sendKeys(By.linkText("core1"), Keys.ENTER);

      browser.waitForText("Link core1 maintenance", MARKUP);
    }
  }

  @Test
  void readsWithTheReadTokenAndSupersedesOnlyWithTheWriteToken() throws Exception {
    Authority.issueCredentials(directory.resolve("credentials"), List.of("127.0.0.1"));
    String readToken =
        Credentials.load(directory.resolve("credentials/read"), Permission.READ).getToken();
    Credentials writer = Credentials.load(directory.resolve("credentials/write"), Permission.WRITE);
    try (TestCluster cluster =
        new TestCluster(directory, 1, "credentials: credentials/node").start(0)) {
      String address = "127.0.0.1:" + cluster.getHttpPort(0);
      sendRoutes("https://" + address, writer, WATERMARK);
      cluster.publishWindow(0, raise("edge0"));
      browser.get("https://operator:" + readToken + "@" + address + "/#/link?id=edge0&sequence=1");
      browser.waitForText("Link edge0 alarm", "Safe to drain: No. It is the only link of host h0.");

      browser.sendKeys(By.name("comment"), "new optic" + Keys.ENTER);
      browser.waitForText("Not allowed: this request needs the write token.");
      browser.sendKeys(By.name("token"), "wrong" + Keys.ENTER);
      browser.waitForText("The token is not valid.");
      browser.findElement(By.name("token")).clear();
      browser.sendKeys(By.name("token"), writer.getToken() + Keys.ENTER);
      browser.waitForText("superseded: operator (new optic)");
      browser.refreshPage();
      browser.waitForText("Link edge0 suspect", "has not recovered");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsCaveatsAndWithholdsStaleFigures(boolean isSecure) throws Exception {
    Authority.issueCredentials(directory.resolve("credentials"), List.of("127.0.0.1"));
    Credentials writer = Credentials.load(directory.resolve("credentials/write"), Permission.WRITE);
    browser.setWidth(TestBrowser.DESKTOP_WIDTH);
    try (TestCluster cluster =
        new TestCluster(directory, 1, isSecure ? "credentials: credentials/node" : "").start(0)) {
      String origin = (isSecure ? "https" : "http") + "://127.0.0.1:" + cluster.getHttpPort(0);
      sendRoutes(
          origin, writer, PresentStateTest.formatRoutes(FIRST_WINDOW_MS - 60_000, 1) + WATERMARK);
      LinkExplanation explanation =
          createDetails().links().getFirst().withDrainSafety(true, "Three links remain.");
      cluster.publishWindow(
          0,
          new Details(List.of(explanation), 30, 0, Diagnostics.NONE),
          raise(ODD_LINK).withCaveat("The fault may be on core1."),
          raise("edge0"));
      browser.get(
          origin.replace("//", "//operator:" + writer.getToken() + "@") + "/#/link?id=edge0");
      browser.waitForText("Link edge0 alarm");
      browser.sendKeys(By.name("comment"), " " + Keys.ENTER);
      browser.waitForText("Enter a reason.");
      browser.sendKeys(By.name("comment"), "https://example.org/" + "x".repeat(300) + Keys.ENTER);
      browser.waitForText("superseded: operator");
      browser.executeScript("location.hash = '#/'");
      browser.waitForText(
          "Muted links",
          "Yes. Three links remain.",
          "Caveat: The fault may be on core1.",
          "Coverage\n100.0%");
      assertThat(
              browser.evaluateNumber(
                  "Math.max(...[...document.querySelectorAll('td')].map(cell => cell.getBoundingClientRect().right))"))
          .isLessThan(1200);

      sendRoutes(
          origin,
          writer,
          "{\"time_ms\":%d,\"watermark\":true}".formatted(System.currentTimeMillis()));
      browser.refreshPage();
      browser.waitForText("Coverage\nUnknown", "Records/s\nUnknown", "Unknown. No recent window");
      assertThat(browser.findElement(By.tagName("body")).getText()).doesNotContain("Yes.");
      browser.executeScript("location.hash = '#/health'");
      browser.waitForText("The exporters' state is unknown");
    }
  }

  @Test
  void showsThePastStateOfAWindowAndTheStoredEvidenceOfAnAlarm() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "").start(0)) {
      cluster.send("POST", "/api/v1/routes", WATERMARK);
      cluster.publishWindow(0, raise("edge0"));
      cluster.publishWindow(1, TestCluster.recover("edge0"), raise("edge1"));
      String pastWindow = "window_ms=" + TestCluster.FIRST_WINDOW_MS;

      browser.get("http://127.0.0.1:" + cluster.getHttpPort(0) + "/#/?" + pastWindow);
      browser.waitForText("Open alarms at");
      assertThat(browser.findElement(By.tagName("table")).getText())
          .contains("edge0")
          .doesNotContain("edge1");
      browser.executeScript("location.hash = '#/link?id=edge0&" + pastWindow + "'");
      browser.waitForText("Link edge0 alarm", "State at");
      browser.executeScript("location.hash = '#/link?id=edge1'");
      browser.waitForText("Link edge1 alarm", "Evidence when the alarm was raised");
      assertThat(browser.findElement(By.tagName("body")).getText())
          .doesNotContain("no notable evidence");
    }
  }

  private static void sendRoutes(String origin, Credentials writer, String lines) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().sslContext(writer.getSslContext()).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(origin + "/api/v1/routes"))
              .header("Authorization", "Bearer " + writer.getToken())
              .POST(HttpRequest.BodyPublishers.ofString(lines))
              .build();
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    }
  }

  private static Details createCongestion(double utilization) {
    List<Findings.Congestion> congestion = List.of(new Findings.Congestion("edge0", utilization));
    return new Details(
        List.of(),
        30,
        0,
        Diagnostics.NONE,
        new Findings(List.of(), congestion, List.of(), List.of()),
        null);
  }

  private static Details createDetails() {
    LinkExplanation explanation =
        new LinkExplanation(
            ODD_LINK,
            LinkExplanation.Status.ALARM,
            "slow in one direction",
            50,
            "s0 -> s1",
            new Evidence(100, 20, 1.5),
            0.04,
            1,
            List.of(new LinkExplanation.WindowCounts(FIRST_WINDOW_MS, 100, 20, 1.5)),
            List.of(
                new LinkExplanation.SampleFlow(
                    "10.0.0.1",
                    "10.0.1.1",
                    40_000,
                    443,
                    9_000,
                    800,
                    5,
                    List.of("edge0", ODD_LINK),
                    List.of())),
            List.of(new LinkExplanation.Alternative("congestion", true, "load is 4%")));
    return new Details(List.of(explanation), 30, 0, Diagnostics.NONE);
  }
}
