package io.waveline.detector.step;

import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.window.checkpoint.Section;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.WindowLine;

/**
 * After a minute without any message, further such windows are idle: they leave the checkpoint
 * unchanged, and their line depends only on their time. A gap of any length thus takes no work.
 */
public final class IdleWindows {
  /** Enough for the checkpoint to have the exporters as silent. */
  static final int EMPTY_WINDOWS_BEFORE_IDLE = 12;

  /** The number of consecutive windows without a message. */
  static final Section SECTION = new Section("empty_windows", 1);

  private IdleWindows() {}

  /** A cluster derives its history from this, so the result must be the same in every release. */
  public static WindowLine createLine(long startMs) {
    String digest = ContentHash.of(new BinaryWriter().writeLong(startMs).toByteArray()).toString();
    return new WindowLine(
        startMs,
        startMs + Windows.LENGTH_MS,
        WindowLine.Status.INCOMPLETE,
        0,
        0,
        digest,
        Findings.NONE,
        null);
  }

  public static boolean isIdle(WindowLine line) {
    return line.digest().equals(createLine(line.startMs()).digest());
  }
}
