package io.waveline.relay.replay;

import io.waveline.fabric.routes.RouteBatch;
import java.io.IOException;

/** A route feed that is read in time order. */
public interface RouteSource {
  /** Returns the unread updates up to {@code watermarkMs}, with that watermark. */
  RouteBatch readThrough(long watermarkMs) throws IOException;
}
