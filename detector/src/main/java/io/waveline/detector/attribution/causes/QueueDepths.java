package io.waveline.detector.attribution.causes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.window.verdict.Symptom;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The sizes of the fabric's full queues, learned from the delay of links that certainly had one.
 * Switches have few buffer sizes, whereas a faulty link can add any delay.
 */
public final class QueueDepths {
  private static final int MAX_LINK_COUNT = 512;

  /**
   * Two estimates of one size mostly differ by less than the first factor, and rarely by the
   * second.
   */
  private static final double USUAL_ERROR_FACTOR = 1.3;

  private static final double MAX_ERROR_FACTOR = 1.65;

  /** The fit of a shorter delay can be too low to be known. */
  private static final double MAX_SHALLOW_DELAY_MS =
      PathImpairments.MIN_NOTABLE_DELAY_MS * MAX_ERROR_FACTOR;

  /** A size is known if this share of the links had it. */
  private static final double MIN_SHARE = 0.12;

  /** Deep queues also seem shallow if they are partly filled, or if no small flow shows them. */
  private static final double MIN_SHALLOW_SHARE = 0.25;

  /**
   * Many busy links fill at most this part of their buffers. They lose the second share of their
   * weight against a larger size that has the third weight.
   */
  private static final double MAX_PARTIAL_FILL = 0.3;

  private static final double PARTIAL_DISCOUNT = 0.75;
  private static final double MIN_REPEATED_WEIGHT = 2.5;

  /** A link with a reduced rate has a queue and a ceiling too, so it takes three such links. */
  private static final float CEILING_WEIGHT = 0.4f;

  /** {@code megabytes} is 0 if the delay was too short to measure. */
  private record Queue(float megabytes, float weight) {}

  /** The latest queue of each link, oldest first. */
  private final SequencedMap<Integer, Queue> queuesByLink = new LinkedHashMap<>();

  /**
   * Learns the delay of {@code link} if the exported load explains it, or if it comes with a
   * ceiling in one direction. Forgets it if more flows refute that ceiling.
   */
  public void addLink(int link, LinkFault fault, double speedGbps, boolean isCongested) {
    Impairment impairment = fault.pathFit().impairment();
    double delayMs = impairment.getValue(Parameter.DELAY_MS);
    if (delayMs >= PathImpairments.MIN_NOTABLE_DELAY_MS / MAX_ERROR_FACTOR
        && fault.isEvident()
        && impairment.getValue(Parameter.VARYING_DELAY) == 0
        && (isCongested || Latency.showsQueue(fault))) {
      queuesByLink.putLast(
          link,
          new Queue(
              (float) computeMegabytes(delayMs, speedGbps), isCongested ? 1 : CEILING_WEIGHT));
    } else if (!isCongested && fault.getSymptom() == Symptom.LATENCY) {
      queuesByLink.remove(link);
    } else if (isCongested
        && delayMs < PathImpairments.MIN_NOTABLE_DELAY_MS
        && fault.isEvident()
        && fault.affectsMostFlows()
        && fault.hasPreciseDurations()) {
      queuesByLink.putIfAbsent(link, new Queue(0, CEILING_WEIGHT));
    }
    if (queuesByLink.size() > MAX_LINK_COUNT) {
      queuesByLink.pollFirstEntry();
    }
  }

  /** Returns whether full queues of this fabric are known to add {@code delayMs}. */
  boolean isKnownDelay(double delayMs, double speedGbps) {
    if (delayMs < PathImpairments.MIN_NOTABLE_DELAY_MS) {
      return false;
    }
    double megabytes = computeMegabytes(delayMs, speedGbps);
    double nearWeight = 0;
    double totalWeight = 0;
    double partialWeight = 0;
    for (Queue queue : queuesByLink.values()) {
      double factor = Math.max(queue.megabytes / megabytes, megabytes / queue.megabytes);
      nearWeight +=
          queue.weight
              * ((factor <= USUAL_ERROR_FACTOR ? 0.5 : 0) + (factor <= MAX_ERROR_FACTOR ? 0.5 : 0));
      if (queue.megabytes > 0) {
        totalWeight += queue.weight;
        partialWeight += queue.megabytes < MAX_PARTIAL_FILL * megabytes ? queue.weight : 0;
      }
    }
    if (nearWeight >= MIN_REPEATED_WEIGHT) {
      totalWeight -= PARTIAL_DISCOUNT * partialWeight;
    }
    return nearWeight >= Math.max(1, MIN_SHARE * totalWeight);
  }

  /** Returns whether a known delay is within the error of a fit of {@code delayMs} to few flows. */
  boolean isNearKnownDelay(double delayMs, double speedGbps) {
    return isKnownDelay(delayMs * USUAL_ERROR_FACTOR, speedGbps)
        || isKnownDelay(delayMs / USUAL_ERROR_FACTOR, speedGbps);
  }

  /**
   * Returns whether full queues of this fabric are known to add hardly any delay at {@code
   * speedGbps}, and {@code delayMs} is within the error of a fit to them.
   */
  boolean isShallowDelay(double delayMs, double speedGbps) {
    double shallowWeight = 0;
    double weightedMegabytes = 0;
    double totalWeight = 0;
    for (Queue queue : queuesByLink.values()) {
      if (queue.megabytes <= computeMegabytes(MAX_SHALLOW_DELAY_MS, speedGbps)) {
        shallowWeight += queue.weight;
        weightedMegabytes += queue.weight * queue.megabytes;
      }
      totalWeight += queue.weight;
    }
    double minShare = totalWeight >= 2 * MIN_REPEATED_WEIGHT ? MIN_SHALLOW_SHARE : MIN_SHARE;
    return shallowWeight > minShare * totalWeight
        && computeMegabytes(delayMs - PathImpairments.MIN_NOTABLE_DELAY_MS, speedGbps)
            <= MAX_ERROR_FACTOR * weightedMegabytes / shallowWeight;
  }

  private static double computeMegabytes(double delayMs, double speedGbps) {
    return delayMs * speedGbps / 8;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        queuesByLink.entrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getKey())
                .writeFloat(entry.getValue().megabytes)
                .writeFloat(entry.getValue().weight));
  }

  public void readFrom(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      queuesByLink.put(reader.readVarInt(), new Queue(reader.readFloat(), reader.readFloat()));
    }
  }
}
