package io.waveline.analysis.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions that a stream has left by a step back in its numbers or in time. If it has several
 * counters, such as one for each template, a later jump to such a position is no loss.
 */
final class ParallelCounters {
  private static final int MAX_COUNTER_COUNT = 32;
  private static final int TIMEOUT_SECONDS = 3600;

  /**
   * The state of a counter after a message.
   *
   * @param second the message's export second, relative to the present window's start
   */
  record Position(int nextSequence, int second) {}

  /** The most recently added is last. */
  private final List<Position> positions = new ArrayList<>(0);

  void addPosition(Position position) {
    if (positions.size() == MAX_COUNTER_COUNT) {
      positions.removeFirst();
    }
    positions.add(position);
  }

  void removePosition(Position position) {
    positions.remove(position);
  }

  /**
   * Returns the position that {@code run} continues: {@code current}, unless another one precedes
   * the run more closely, and by at most {@code maxGap}.
   */
  Position selectPredecessor(SequenceRun run, Position current, double maxGap) {
    Position nearest = current;
    for (Position other : positions) {
      int gap = run.startSequence() - other.nextSequence;
      if (gap >= 0
          && gap <= maxGap
          && Integer.compareUnsigned(gap, run.startSequence() - nearest.nextSequence) < 0) {
        nearest = other;
      }
    }
    // Two counters can have equal positions, of which the run continues only one.
    if ((!nearest.equals(current) && positions.remove(nearest))
        || run.startSequence() - current.nextSequence < 0
        || run.firstSecond() < current.second) {
      addPosition(current);
    }
    return nearest;
  }

  /** Returns the number of positions whose last message is from {@code second} or later. */
  int countPositionsSince(int second) {
    int count = 0;
    for (Position position : positions) {
      count += position.second >= second ? 1 : 0;
    }
    return count;
  }

  /** Moves the time origin to the next window's start. */
  void advanceWindow() {
    positions.replaceAll(
        position ->
            new Position(position.nextSequence, position.second - ActivityModel.WINDOW_SECONDS));
    positions.removeIf(position -> position.second < -TIMEOUT_SECONDS);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        positions,
        (position, _) ->
            writer.writeInt(position.nextSequence).writeSignedVarLong(position.second));
  }

  void readPositions(BinaryReader reader) {
    positions.addAll(
        reader.readList(_ -> new Position(reader.readInt(), (int) reader.readSignedVarLong())));
  }
}
