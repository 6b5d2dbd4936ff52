package io.waveline.relay.replay;

import io.waveline.common.Windows;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.protocol.Frame;
import io.waveline.protocol.sender.BlockingSender;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Moves a feed, whose sink adds to {@code sender}, and its routes forward at a given pace. */
public final class FeedDriver {
  /** Datagrams that are due within this time share one wake-up. */
  private static final long SLEEP_NS = 10_000_000;

  private final CaptureFeed feed;
  private final BlockingSender sender;
  private final @Nullable RouteSource routes;
  private final Pace pace;
  private long routeWatermarkMs;
  private long knownEndMs = Frame.NO_TIME;

  /** {@code routes}, unless another sender has them, were sent through {@code routeWatermarkMs}. */
  public FeedDriver(
      CaptureFeed feed,
      BlockingSender sender,
      @Nullable RouteSource routes,
      long routeWatermarkMs,
      Pace pace) {
    this.feed = feed;
    this.sender = sender;
    this.routes = routes;
    this.routeWatermarkMs = routeWatermarkMs;
    this.pace = pace;
  }

  /** Lets routes up to {@code endMs}, which the feed is known to reach, precede its watermark. */
  public FeedDriver withKnownEnd(long endMs) {
    knownEndMs = endMs;
    return this;
  }

  /** Hands the whole feed to the sender, with the routes that close its last window. */
  public void run() throws IOException {
    long dueUs = pace.getCaptureTimeUs();
    do {
      long nextUs = feed.peekCaptureTimeUs();
      while (nextUs > dueUs && nextUs != Long.MAX_VALUE) {
        dueUs = pace.getCaptureTimeUs();
        if (nextUs > dueUs) {
          CaptureFeed.requireBoundedGap(dueUs / 1000, nextUs / 1000);
          feed.advanceTo(dueUs);
          advanceWatermarks(dueUs / 1000);
          LockSupport.parkNanos(SLEEP_NS);
        }
      }
      advanceWatermarks(dueUs / 1000);
    } while (feed.advance());
    advanceWatermarks(Long.MAX_VALUE);
  }

  /**
   * Sends the routes of each second when they are due, as a live feed does, so that owners can
   * trace that second's flows. A watermark inside a window proves that the window is part of the
   * feed, so the routes never pass the end of the last window by more than the margin.
   */
  private void advanceWatermarks(long dueMs) throws IOException {
    long watermarkMs = feed.getWatermarkMs();
    if (routes != null && watermarkMs != Frame.NO_TIME) {
      long marginMs = sender.getRouteMarginMs();
      long dueSecondMs = (dueMs - marginMs) / 1000 * 1000;
      long targetMs =
          Math.clamp(
                  dueSecondMs,
                  Windows.getStartMs(watermarkMs),
                  Math.max(knownEndMs, Windows.getEndMs(watermarkMs - 1)))
              + marginMs;
      if (targetMs > routeWatermarkMs) {
        routeWatermarkMs = targetMs;
        sender.addRoutes(routes.readThrough(targetMs));
      }
    }
    sender.advanceWatermark(watermarkMs);
  }
}
