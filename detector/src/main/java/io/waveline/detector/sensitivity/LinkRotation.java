package io.waveline.detector.sensitivity;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.window.Parallelism;
import io.waveline.window.verdict.DetectableLosses;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * What was last derived from each link's baseline. Baselines have a memory of minutes, so a large
 * fabric derives it anew for only one range of its links in each window. Threads may change
 * different links at once.
 */
public final class LinkRotation {
  private static final int MIN_RANGE_LENGTH = DetectableLosses.MAX_SMALL_LINK_COUNT;
  private static final int MAX_RANGE_COUNT =
      (int) (DetectableLosses.LISTING_INTERVAL_MS / Windows.LENGTH_MS);

  private static final int STEP_MASK = 0x3f;
  private static final int STEADY_BIT = 0x40;

  /**
   * By link: one more than its step of {@link DetectableLosses}, and {@link #STEADY_BIT}; 0 if it
   * is due.
   */
  private final byte[] entries;

  private int nextLink;

  /** Creates a rotation in which all links are due. */
  public LinkRotation(int linkCount) {
    this(new byte[linkCount], 0);
  }

  private LinkRotation(byte[] entries, int nextLink) {
    this.entries = entries;
    this.nextLink = nextLink;
  }

  /** Returns whether the records of {@code link} passed all tests when it was last due. */
  public boolean isSteady(int link) {
    return (entries[link] & STEADY_BIT) != 0;
  }

  public void setSteady(int link, boolean isSteady) {
    entries[link] = (byte) ((entries[link] & STEP_MASK) | (isSteady ? STEADY_BIT : 0));
  }

  int getStep(int link) {
    return (entries[link] & STEP_MASK) - 1;
  }

  /** Makes the next range due, and gives each due link the step from {@code findStep}. */
  void advanceRange(IntUnaryOperator findStep, Parallelism parallelism) {
    int rangeLength = Math.max(MIN_RANGE_LENGTH, Math.ceilDiv(entries.length, MAX_RANGE_COUNT));
    int endLink = Math.min(entries.length, nextLink + rangeLength);
    Arrays.fill(entries, nextLink, endLink, (byte) 0);
    nextLink = endLink == entries.length ? 0 : endLink;
    parallelism.forEachRange(
        entries.length,
        MIN_RANGE_LENGTH,
        (start, end) -> {
          for (int link = start; link < end; link++) {
            if (getStep(link) < 0) {
              entries[link] = (byte) (1 + findStep.applyAsInt(link));
            }
          }
        });
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeBytes(entries).writeVarLong(nextLink);
  }

  public static LinkRotation readFrom(BinaryReader reader) {
    return new LinkRotation(reader.readBytes(), reader.readVarInt());
  }
}
