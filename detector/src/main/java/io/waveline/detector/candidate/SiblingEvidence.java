package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.topology.TopologyChange;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * For each of a candidate's {@link Siblings}: the evidence, in nats over the episode, that its
 * flows are healthy rather than as slow as the candidate's.
 */
public final class SiblingEvidence {
  /**
   * The bounds of a sum and of its increase in one window. Lasting evidence can outweigh earlier
   * windows, but the mixed windows at the end of a switch's failure cannot.
   */
  private static final float MAX_SUM = 24;

  private static final float MAX_INCREMENT = 12;

  /**
   * The most that one sibling's evidence counts, in nats. Weak evidence is thus pooled over the
   * siblings, and strong evidence is a majority vote.
   */
  private static final double MAX_SIBLING_EVIDENCE = 6;

  /** A sibling is reported as slow from this evidence on. */
  static final double SLOW_SIBLING_EVIDENCE = 2;

  /** Stands for the evidence on the candidate itself and on a sibling with an open alarm. */
  static final float NOT_COMPARED = Float.POSITIVE_INFINITY;

  private final float[][] sums = new float[Siblings.GROUP_COUNT][0];

  /**
   * The result for the compared siblings of a group.
   *
   * @param evidence that most of them are healthy, in nats
   * @param hasHealthyMinority whether those that are certainly healthy outweigh the slow ones
   */
  public record Vote(int siblingCount, int slowCount, double evidence, boolean hasHealthyMinority) {
    /** Siblings without flows of their own leave the evidence near zero, which is no objection. */
    public boolean isMostlySlow() {
      return evidence < (slowCount > 0 ? 0 : -SLOW_SIBLING_EVIDENCE);
    }
  }

  /**
   * A sibling that gets an alarm had a fault of its own. It may have made the others look slow,
   * which those that {@code lacksOwnFlows} selects by index could never refute, so that evidence is
   * discarded.
   */
  void addEvidence(int group, float[] increments, IntPredicate lacksOwnFlows) {
    boolean hasNewAlarm =
        IntStream.range(0, sums[group].length)
            .anyMatch(
                index -> increments[index] == NOT_COMPARED && sums[group][index] != NOT_COMPARED);
    sums[group] = Arrays.copyOf(sums[group], increments.length);
    for (int index = 0; index < increments.length; index++) {
      float sum =
          hasNewAlarm && lacksOwnFlows.test(index)
              ? Math.max(0, sums[group][index])
              : sums[group][index];
      sums[group][index] =
          increments[index] == NOT_COMPARED
              ? NOT_COMPARED
              : Math.clamp(
                  (sum == NOT_COMPARED ? 0 : sum) + Math.min(MAX_INCREMENT, increments[index]),
                  -MAX_SUM,
                  MAX_SUM);
    }
  }

  /** Returns the evidence on the sibling at {@code index}, or 0 if it was not compared. */
  float getSum(int group, int index) {
    return index < sums[group].length && sums[group][index] != NOT_COMPARED
        ? sums[group][index]
        : 0;
  }

  boolean isSlow(int group, int index) {
    return getSum(group, index) <= -SLOW_SIBLING_EVIDENCE;
  }

  boolean isHealthy(int group, int index) {
    return getSum(group, index) >= MAX_SIBLING_EVIDENCE;
  }

  public Vote countVotes(int group) {
    return countVotes(group, _ -> true);
  }

  /** Counts the siblings whose index in the group is included. */
  public Vote countVotes(int group, IntPredicate isIncluded) {
    int siblingCount = 0;
    int slowCount = 0;
    double evidence = 0;
    double minorityEvidence = 0;
    for (int index = 0; index < sums[group].length; index++) {
      float sum = sums[group][index];
      if (sum != NOT_COMPARED && isIncluded.test(index)) {
        siblingCount++;
        slowCount += sum <= -SLOW_SIBLING_EVIDENCE ? 1 : 0;
        evidence += Math.clamp(sum, -MAX_SIBLING_EVIDENCE, MAX_SIBLING_EVIDENCE);
        minorityEvidence += Math.max(sum, -MAX_SIBLING_EVIDENCE);
      }
    }
    return new Vote(siblingCount, slowCount, evidence, minorityEvidence >= MAX_SIBLING_EVIDENCE);
  }

  /** Moves the sums of the siblings of {@code link}, an index of the previous topology. */
  void changeTopology(int link, TopologyChange change) {
    for (int group = 0; group < sums.length; group++) {
      if (sums[group].length > 0) {
        int[] oldLinks = Siblings.listSiblings(change.previous(), link, group);
        IntList newLinks =
            IntList.of(Siblings.listSiblings(change.current(), change.mapLink(link), group));
        float[] moved = new float[newLinks.size()];
        for (int index = 0; index < oldLinks.length; index++) {
          int target = newLinks.indexOf(change.mapDirectedLink(oldLinks[index]));
          if (target >= 0) {
            moved[target] = sums[group][index];
          }
        }
        sums[group] = moved;
      }
    }
  }

  void halveSums() {
    for (float[] groupSums : sums) {
      for (int index = 0; index < groupSums.length; index++) {
        groupSums[index] /= 2;
      }
    }
  }

  void writeTo(BinaryWriter writer) {
    for (float[] groupSums : sums) {
      Codecs.writeFloats(writer.writeVarLong(groupSums.length), groupSums);
    }
  }

  void addFrom(BinaryReader reader) {
    for (int group = 0; group < sums.length; group++) {
      sums[group] = new float[reader.readVarInt()];
      Codecs.readFloats(reader, sums[group]);
      if (sums[group].length > Siblings.MAX_GROUP_SIZE) {
        // Up to analysis version 7, a large group was not sampled and had other indexes.
        sums[group] = new float[0];
      }
    }
  }
}
