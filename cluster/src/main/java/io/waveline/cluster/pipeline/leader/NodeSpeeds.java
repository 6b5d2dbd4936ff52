package io.waveline.cluster.pipeline.leader;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.Assignment.Node;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.common.Windows;
import io.waveline.consensus.LiveMember;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The measured speed of each process's cores, relative to the median owner's. */
final class NodeSpeeds {
  /** Moving shards costs a resend, so smaller changes count as noise. */
  private static final double MIN_CHANGE_FACTOR = 1.4;

  /**
   * An owner's network threads preempt its workers, so its cost of a byte falls with its load. The
   * speed is therefore a weighted geometric mean of the measured rate and the present load.
   */
  private static final double RATE_WEIGHT = 0.7;

  /**
   * Replaces {@link #RATE_WEIGHT} while the average owner is busy. The work then grows with about
   * the 2.5th power of the load, so a larger weight makes the loads oscillate.
   */
  private static final double BUSY_RATE_WEIGHT = 0.4;

  /** The work for each core and window from which an owner is busy. */
  private static final double BUSY_WORK_US = 500.0 * Windows.LENGTH_MS;

  /** Shorter work for each core and window delays nothing, and is mostly fixed cost. */
  private static final double MIN_WORK_US = 250_000;

  private static final double MIN_SPEED = 0.2;
  private static final double MAX_SPEED = 1.4;

  /** One owner's load and work in a window, for each of its cores. */
  private record Measurement(Node node, double byteCount, double workUs) {
    double computeRate() {
      return byteCount / workUs;
    }
  }

  private final Map<Node, Double> speeds = new HashMap<>();

  private boolean hasBusyOwner;
  private double totalWorkUs;

  /** Returns whether some owner's workers last took half of its cores' time. */
  boolean hasBusyOwner() {
    return hasBusyOwner;
  }

  /** Returns the multiple of the last measured work that makes {@code coreCount} cores busy. */
  double computeHeadroom(double coreCount) {
    return BUSY_WORK_US * coreCount / totalWorkUs;
  }

  double getSpeed(Node node) {
    return speeds.getOrDefault(node, 1.0);
  }

  /** With {@code isRestarting}, shards move anyway, so small changes count too. */
  void recordLoads(
      Assignment assignment, List<ShardLoad> loads, List<LiveMember> live, boolean isRestarting) {
    double[] byteCounts = new double[assignment.nodes().size()];
    double[] workTimesUs = new double[byteCounts.length];
    for (int shard = 0; shard < loads.size(); shard++) {
      int owner = assignment.shards().get(shard).ownerIndex();
      byteCounts[owner] += (double) loads.get(shard).byteCount();
      workTimesUs[owner] += (double) loads.get(shard).workUs();
    }
    List<Measurement> measurements = new ArrayList<>();
    for (LiveMember member : live) {
      Node node = AttemptPlanner.toNode(member);
      int owner = assignment.nodes().indexOf(node);
      if (owner >= 0 && workTimesUs[owner] > 0) {
        measurements.add(
            new Measurement(
                node,
                byteCounts[owner] / member.coreCount(),
                workTimesUs[owner] / member.coreCount()));
      }
    }
    // A node without a role is not measured, so a low speed would keep it from ever getting one.
    speeds.keySet().retainAll(new HashSet<>(assignment.listParticipants()));
    hasBusyOwner = measurements.stream().anyMatch(owner -> owner.workUs >= BUSY_WORK_US);
    if (!measurements.isEmpty()) {
      totalWorkUs = Arrays.stream(workTimesUs).sum();
    }
    double meanWorkUs = measurements.stream().mapToDouble(Measurement::workUs).average().orElse(0);
    double rateWeight = meanWorkUs >= BUSY_WORK_US ? BUSY_RATE_WEIGHT : RATE_WEIGHT;
    double medianRate = findMedian(measurements, Measurement::computeRate);
    double medianBytes = findMedian(measurements, Measurement::byteCount);
    for (Measurement owner : measurements) {
      if (owner.workUs < MIN_WORK_US) {
        // An owner that was relieved takes back as much as keeps its work short.
        speeds.computeIfPresent(
            owner.node,
            (_, speed) -> Math.max(speed, Math.min(1, speed * MIN_WORK_US / owner.workUs)));
        continue;
      }
      double speed =
          Math.clamp(
              StrictMath.pow(owner.computeRate() / medianRate, rateWeight)
                  * StrictMath.pow(owner.byteCount / medianBytes, 1 - rateWeight),
              MIN_SPEED,
              MAX_SPEED);
      double change = speed / getSpeed(owner.node);
      if (isRestarting || hasBusyOwner || Math.max(change, 1 / change) >= MIN_CHANGE_FACTOR) {
        speeds.put(owner.node, speed);
      }
    }
  }

  private static double findMedian(
      List<Measurement> measurements, ToDoubleFunction<Measurement> figure) {
    return measurements.stream()
        .mapToDouble(figure)
        .sorted()
        .skip(measurements.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
