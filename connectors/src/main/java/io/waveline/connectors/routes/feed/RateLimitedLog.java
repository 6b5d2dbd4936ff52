package io.waveline.connectors.routes.feed;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the failure of thousands of switches from filling the log. */
public final class RateLimitedLog {
  private static final int MAX_LINES_PER_PERIOD = 20;
  private static final long PERIOD_NS = TimeUnit.MINUTES.toNanos(1);

  private final Logger logger;
  private long periodStartNs = System.nanoTime();
  private final Set<String> periodLines = new HashSet<>();
  private long warningCount;

  public RateLimitedLog(Class<?> owner) {
    logger = LoggerFactory.getLogger(owner);
  }

  public void logWarning(String message) {
    warningCount++;
    if (System.nanoTime() - periodStartNs > PERIOD_NS) {
      periodStartNs = System.nanoTime();
      periodLines.clear();
    }
    if (periodLines.size() < MAX_LINES_PER_PERIOD && periodLines.add(message)) {
      boolean isLast = periodLines.size() == MAX_LINES_PER_PERIOD;
      logger.warn("{}{}", message, isLast ? "; omitting further warnings for up to a minute" : "");
    }
  }

  long getWarningCount() {
    return warningCount;
  }
}
