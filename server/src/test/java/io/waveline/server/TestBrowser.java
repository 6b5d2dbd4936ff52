package io.waveline.server;

import static io.waveline.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, with the steps that console tests share. */
public final class TestBrowser extends ChromeDriver implements AutoCloseable {
  public static final int DESKTOP_WIDTH = 1200;
  public static final int PHONE_WIDTH = 375;

  public TestBrowser() {
    super(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(TestCluster.requireProgram("chromedriver").toFile())
            .build(),
        createOptions());
  }

  private static ChromeOptions createOptions() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(TestCluster.requireProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--no-sandbox",
                "--disable-dev-shm-usage",
                "--disable-background-networking");
    // The HTTPS tests issue their own certificate authority.
    options.setAcceptInsecureCerts(true);
    return options;
  }

  public void setWidth(int width) {
    boolean isPhone = width == PHONE_WIDTH;
    executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of(
            "width",
            width,
            "height",
            isPhone ? 600 : 800,
            "deviceScaleFactor",
            1,
            "mobile",
            isPhone));
  }

  public void leaveConsole() {
    get("about:blank");
    executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  public void refreshPage() {
    executeScript("dispatchEvent(new Event('refresh'))");
  }

  public double evaluateNumber(String expression) {
    return ((Number) executeScript("return " + expression)).doubleValue();
  }

  public String getText() {
    return findElement(By.tagName("body")).getText();
  }

  /** Waits for the first of {@code expected}, and then requires all. */
  public void waitForText(String... expected) throws Exception {
    try {
      waitUntil(() -> getText().contains(expected[0]));
    } catch (AssertionError timeout) {
      throw new AssertionError("no '" + expected[0] + "' in the page:\n" + getText(), timeout);
    }
    assertThat(getText()).contains(expected).doesNotContain("undefined", "NaN");
  }

  public void sendKeys(By locator, CharSequence keys) {
    findElement(locator).sendKeys(keys);
  }

  /** Requires that neither the page nor one of its sections scrolls horizontally. */
  public void assertFitsWidth(int width) {
    assertThat(evaluateNumber("document.documentElement.scrollWidth"))
        .as("width of %s", getCurrentUrl())
        .isLessThanOrEqualTo(width);
    assertThat(
            executeScript(
                "return [...document.querySelectorAll('section')].filter(section => section.scrollWidth > section.clientWidth).map(section => section.dataset.key).join()"))
        .as("overflowing sections of %s", getCurrentUrl())
        .isEqualTo("");
  }

  /** Ends the browser and its driver, not only the window. */
  @Override
  public void close() {
    quit();
  }
}
