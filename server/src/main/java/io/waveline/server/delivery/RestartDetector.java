package io.waveline.server.delivery;

import io.waveline.cluster.state.Command;
import io.waveline.server.NodeAccess;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.format.DateTimeParseException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Detects restarts of Alertmanager, which lose the resolutions that wait for {@code
 * group_interval}. The last handled start time is a delivery cursor, so it survives a failover.
 */
final class RestartDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RestartDetector.class);

  interface RestartHandler {
    void repeatAlerts() throws IOException, InterruptedException;
  }

  private final NodeAccess node;
  private final Receiver receiver;
  private final String cursorKey;
  private boolean hasReportedFailure;

  RestartDetector(NodeAccess node, Receiver receiver, String deliveryCursorKey) {
    this.node = node;
    this.receiver = receiver;
    cursorKey = deliveryCursorKey + "/start";
  }

  /** Calls {@code handler} if a restart is unhandled. A failed read must not delay deliveries. */
  void checkRestart(HttpClient client, RestartHandler handler)
      throws IOException, InterruptedException {
    long startMs;
    try {
      startMs = receiver.fetchStartTimeMs(client);
      hasReportedFailure = false;
    } catch (IOException | JacksonException | DateTimeParseException failure) {
      if (!hasReportedFailure) {
        LOG.warn(
            "cannot read the status of receiver {}, so its restart is not detected: {}",
            receiver.getName(),
            failure.toString());
      }
      hasReportedFailure = true;
      return;
    }
    long handledStartMs = node.query(analyzer -> analyzer.getState().getDeliveryCursor(cursorKey));
    if (startMs > handledStartMs) {
      if (handledStartMs > 0) {
        handler.repeatAlerts();
      }
      node.commit(new Command.SetDeliveryCursor(cursorKey, startMs));
    }
  }
}
