package io.waveline.consensus.peer;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reuses the arrays into which segments are received. A new array for each would be cleared first,
 * and its size would start cycles of the garbage collector.
 */
final class BlockPool {
  static final int BLOCK_BYTES = 64 << 10;

  private static final int MAX_FREE_COUNT = 512;

  private final Deque<byte[]> freeBlocks = new ArrayDeque<>();

  /** Returns whole blocks with any content, and one array for the remainder. */
  byte[][] allocateParts(int byteCount) {
    byte[][] parts = new byte[byteCount / BLOCK_BYTES + 1][];
    for (int index = 0; index < parts.length - 1; index++) {
      parts[index] = freeBlocks.isEmpty() ? new byte[BLOCK_BYTES] : freeBlocks.pop();
    }
    parts[parts.length - 1] = new byte[byteCount % BLOCK_BYTES];
    return parts;
  }

  void recyclePart(byte[] part) {
    if (part.length == BLOCK_BYTES && freeBlocks.size() < MAX_FREE_COUNT) {
      freeBlocks.push(part);
    }
  }
}
