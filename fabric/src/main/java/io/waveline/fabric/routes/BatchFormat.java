package io.waveline.fabric.routes;

/**
 * The format in which a batch was stored. It tells which rules applied when it was logged.
 *
 * @param scopeName in version 2, identifies the regions of the feed; empty for the whole fabric
 * @param scopeSwitchCount in version 2, the number of switches in them, or 0 if it is unknown
 */
public record BatchFormat(int version, String scopeName, int scopeSwitchCount) {
  /** Version 1 lacks the stated times, and version 2 the marks. */
  static final BatchFormat CURRENT = new BatchFormat(3, "", 0);
}
