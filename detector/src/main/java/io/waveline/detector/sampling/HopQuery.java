package io.waveline.detector.sampling;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Asks the workers on which links they sampled the data of some lossy flows. It follows the
 * evidence query.
 *
 * @param flowHashes sorted values of {@link LossyFlow#computeHash}
 */
public record HopQuery(long[] flowHashes) {
  /** Returns the key under which an answer counts a sample of the flow at {@code index}. */
  static long createKey(int index, int directedLink) {
    return (long) index << Integer.SIZE | directedLink;
  }

  /** Returns the links that the merged {@code answer} has for a flow. */
  int[] findLinks(long flowHash, CounterMap answer) {
    int index = Arrays.binarySearch(flowHashes, flowHash);
    return index < 0
        ? new int[0]
        : IntStream.range(
                answer.findCeilingIndex(createKey(index, 0)),
                answer.findCeilingIndex(createKey(index + 1, 0)))
            .map(position -> (int) answer.getKeyAt(position))
            .toArray();
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(flowHashes.length);
    Arrays.stream(flowHashes).forEach(writer::writeLong);
  }

  public static HopQuery readFrom(BinaryReader reader) {
    long[] hashes = new long[reader.readVarInt()];
    Arrays.setAll(hashes, _ -> reader.readLong());
    return new HopQuery(hashes);
  }
}
