package io.waveline.server;

import static io.waveline.server.TestBrowser.DESKTOP_WIDTH;
import static io.waveline.server.TestBrowser.PHONE_WIDTH;
import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

/** The console during an outage, and with the names of a real inventory. */
@Tag("integration")
class ConsoleOutageTest {
  private static final String LONG_PORT =
      "FourHundredGigabitEthernet0/0/0/35/3.4094_uplink_to_spine_plane_12";
  private static final String LONG_SWITCH = "leaf0117.pod12.hall3.frankfurt2.network.example.net";

  @AutoClose private static TestBrowser browser;
  @TempDir Path directory;

  @BeforeAll
  static void startBrowser() {
    browser = new TestBrowser();
  }

  @AfterEach
  void leaveConsole() {
    browser.leaveConsole();
  }

  @Test
  void reportsStoppedMonitoringAndLinksToTheOtherAnalyzers() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, "").start(0, 1, 2)) {
      browser.get(getOrigin(cluster, 0) + "/#/device?name=s0");
      browser.waitForText("Monitoring has not started. No link is monitored: ");
      assertThat(browser.getTitle()).isEqualTo("Monitoring not started – Waveline");

      cluster.send("POST", "/api/v1/routes", "{\"time_ms\":1700000060000,\"watermark\":true}");
      cluster.publishWindow(0, raise("core1"));
      browser.refreshPage();
      browser.waitForText(
          "Monitoring has stopped. No link is monitored: ", "analyzer 1, analyzer 2");
      assertThat(browser.getTitle()).isEqualTo("(1) Monitoring stopped – Waveline");

      cluster.stopNode(0);
      browser.refreshPage();
      browser.waitForText(
          "This analyzer does not answer.", "Monitoring has stopped on this analyzer.");
      assertOutageIsVisible();
      browser.sendKeys(By.linkText("analyzer 1"), Keys.ENTER);
      waitUntil(
          () -> (getOrigin(cluster, 1) + "/#/device?name=s0").equals(browser.getCurrentUrl()));
      browser.waitForText("Device s0 alarm");

      cluster.stopNode(2);
      waitUntil(() -> cluster.send(cluster.createRequest(1, "/readyz")).statusCode() == 503);
      browser.navigate().refresh();
      browser.waitForText(
          "Monitoring has stopped on this analyzer.", "majority", "analyzer 0", "analyzer 2");
      assertOutageIsVisible();

      cluster.start(2);
      browser.refreshPage();
      browser.waitForText("Device s0 alarm");
      assertThat(browser.getText()).doesNotContain("on this analyzer");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {DESKTOP_WIDTH, PHONE_WIDTH})
  void findsHostsAsApplicationsNameThemAndFitsLongNames(int width) throws Exception {
    browser.setWidth(width);
    try (TestCluster cluster = new TestCluster(directory, 1, "")) {
      Files.writeString(
          directory.resolve("devices.csv"), TestCluster.DEVICES.replace("s0", LONG_SWITCH));
      Files.writeString(
          directory.resolve("links.csv"),
          TestCluster.LINKS
              .replace("s0", LONG_SWITCH)
              .replace("Ethernet1/7", LONG_PORT + "," + LONG_PORT));
      cluster.start(0);
      cluster.send("POST", "/api/v1/routes", "{\"time_ms\":1700000060000,\"watermark\":true}");
      cluster.publishWindow(0, raise("edge0"));

      for (String page : List.of("", "link?id=edge0", "device?name=" + LONG_SWITCH)) {
        browser.get("about:blank");
        browser.get(getOrigin(cluster, 0) + "/#/" + page);
        browser.waitForText(LONG_PORT);
        browser.assertFitsWidth(width);
      }
      for (String query : List.of("10.0.0.1:8443", "h0.west.example.net:443")) {
        browser.findElement(By.name("query")).clear();
        browser.sendKeys(By.name("query"), query + Keys.ENTER);
        browser.waitForText("Devices matching “" + query, "edge0", LONG_PORT);
        assertThat(browser.getText()).doesNotContain("edge1");
        browser.assertFitsWidth(width);
      }
    }
  }

  private static void assertOutageIsVisible() {
    assertThat(browser.getTitle()).isEqualTo("Monitoring stopped – Waveline");
    for (int width : new int[] {DESKTOP_WIDTH, PHONE_WIDTH}) {
      browser.setWidth(width);
      browser.assertFitsWidth(width);
      assertThat(
              browser.evaluateNumber(
                  "document.getElementById('monitoring').getBoundingClientRect().bottom"))
          .isBetween(1.0, 300.0);
    }
  }

  private static String getOrigin(TestCluster cluster, int nodeId) {
    return "http://127.0.0.1:" + cluster.getHttpPort(nodeId);
  }
}
