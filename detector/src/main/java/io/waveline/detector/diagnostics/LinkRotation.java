package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.window.verdict.DetectableLosses;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * What was last derived from the baseline of each link of a pod, by slot. Baselines have a memory
 * of minutes, so a large fabric derives it anew for only one range of each pod in each window.
 */
final class LinkRotation {
  private static final int MIN_FABRIC_RANGE_LENGTH = DetectableLosses.MAX_SMALL_LINK_COUNT;
  private static final int MAX_RANGE_COUNT =
      (int) (DetectableLosses.LISTING_INTERVAL_MS / Windows.LENGTH_MS);

  private static final int STEP_MASK = 0x3f;
  private static final int STEADY_BIT = 0x40;

  /**
   * By slot: one more than its step of {@link DetectableLosses}, and {@link #STEADY_BIT}; 0 if it
   * is due.
   */
  private final byte[] entries;

  private int nextSlot;

  /** Creates a rotation in which all links are due. */
  LinkRotation(int linkCount) {
    this(new byte[linkCount], 0);
  }

  private LinkRotation(byte[] entries, int nextSlot) {
    this.entries = entries;
    this.nextSlot = nextSlot;
  }

  /** Returns whether the link's records passed all tests when it was last due. */
  boolean isSteady(int slot) {
    return (entries[slot] & STEADY_BIT) != 0;
  }

  void setSteady(int slot, boolean isSteady) {
    entries[slot] = (byte) ((entries[slot] & STEP_MASK) | (isSteady ? STEADY_BIT : 0));
  }

  int getStep(int slot) {
    return (entries[slot] & STEP_MASK) - 1;
  }

  /** Returns whether the loss of {@link DetectableLosses#MAX_MONITORED_STEP} would be named. */
  boolean isMonitored(int slot) {
    return getStep(slot) <= DetectableLosses.MAX_MONITORED_STEP;
  }

  void copyLink(LinkRotation source, int sourceSlot, int targetSlot) {
    entries[targetSlot] = source.entries[sourceSlot];
  }

  /** Makes the next range due, and gives each due slot the step from {@code findStep}. */
  void advanceRange(int fabricLinkCount, IntUnaryOperator findStep) {
    long fabricRangeLength =
        Math.max(MIN_FABRIC_RANGE_LENGTH, Math.ceilDiv(fabricLinkCount, MAX_RANGE_COUNT));
    long rangeLength =
        Math.ceilDiv(entries.length * fabricRangeLength, Math.max(1, fabricLinkCount));
    int endSlot = (int) Math.min(entries.length, nextSlot + rangeLength);
    Arrays.fill(entries, nextSlot, endSlot, (byte) 0);
    nextSlot = endSlot == entries.length ? 0 : endSlot;
    deriveDueSteps(findStep);
  }

  void deriveDueSteps(IntUnaryOperator findStep) {
    for (int slot = 0; slot < entries.length; slot++) {
      if (getStep(slot) < 0) {
        entries[slot] = (byte) (1 + findStep.applyAsInt(slot));
      }
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeBytes(entries).writeVarLong(nextSlot);
  }

  static LinkRotation readFrom(BinaryReader reader) {
    return new LinkRotation(reader.readBytes(), reader.readVarInt());
  }
}
