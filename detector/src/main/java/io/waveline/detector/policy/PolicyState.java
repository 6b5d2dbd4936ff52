package io.waveline.detector.policy;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;

/**
 * What a policy remembers of a link's earlier wins.
 *
 * @param firstWinMs the end of the episode's first window with a win
 * @param latestWinMs the end of the latest one, or of the skipped windows that follow it
 * @param winCount the consecutive wins up to that window
 * @param clearCount the latest consecutive wins in which no observation was missing
 */
public record PolicyState(long firstWinMs, long latestWinMs, int winCount, int clearCount) {
  public static final PolicyState INITIAL = new PolicyState(0, 0, 0, 0);

  PolicyState addWin(FaultEvidence evidence) {
    long endMs = evidence.windowEndMs();
    if (latestWinMs <= evidence.episodeStartMs()) {
      return new PolicyState(endMs, endMs, 1, 1);
    }
    return endMs - latestWinMs == Windows.LENGTH_MS
        ? new PolicyState(firstWinMs, endMs, winCount + 1, clearCount + 1)
        : new PolicyState(firstWinMs, endMs, 1, 1);
  }

  /** Returns the state if the latest win lacks an observation that the alarm needs. */
  PolicyState addDoubt() {
    return new PolicyState(firstWinMs, latestWinMs, winCount, 0);
  }

  /** Returns the state after a window that could have no win, and so ends no series of wins. */
  public PolicyState skipWindow(long endMs) {
    return endMs - latestWinMs == Windows.LENGTH_MS
        ? new PolicyState(firstWinMs, endMs, winCount, clearCount)
        : this;
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(firstWinMs)
        .writeVarLong(latestWinMs)
        .writeVarLong(winCount)
        .writeVarLong(clearCount);
  }

  public static PolicyState readFrom(BinaryReader reader) {
    return new PolicyState(
        reader.readVarLong(), reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
  }
}
