package io.waveline.connectors.routes.gnmi;

import java.util.Optional;

/** Keeps a switch's table equal to the state that one subscription reports, in one schema. */
interface RouteMirror {
  /** What a notification shows about the progress of the stream's route changes. */
  enum Progress {
    NONE,
    /** All changes up to its timestamp have been sent. */
    TIMESTAMP,
    /** Like {@link #TIMESTAMP}, but it may have the time at which its value last changed. */
    HEARTBEAT
  }

  /** Throws {@link IllegalArgumentException} or a Jackson exception for invalid content. */
  Progress applyNotification(Gnmi.Notification notification);

  /** Returns why the table cannot be trusted. It is called before each watermark. */
  Optional<String> checkTable();

  default void close() {}
}
