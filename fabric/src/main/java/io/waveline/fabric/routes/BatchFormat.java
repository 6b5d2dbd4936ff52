package io.waveline.fabric.routes;

/**
 * The format in which a batch was stored. It tells which rules applied when it was logged.
 *
 * @param scopeName in version 2, identifies the regions of the feed; empty for the whole fabric
 * @param scopeSwitchCount in version 2, the number of switches in them, or 0 if it is unknown
 */
public record BatchFormat(int version, String scopeName, int scopeSwitchCount) {
  /**
   * Version 1 lacks the stated times, and version 2 the marks. Version 4 has the encoding of
   * version 3 and its own number after the columns, so that the previous release can read it.
   */
  static final BatchFormat CURRENT = new BatchFormat(4, "", 0);

  static final BatchFormat VERSION_3 = new BatchFormat(3, "", 0);

  /** Returns whether any route of a moved switch's new feed counts as its whole table. */
  public boolean takesAnyRouteForTable() {
    return version < 4;
  }
}
