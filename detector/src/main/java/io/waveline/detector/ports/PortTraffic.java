package io.waveline.detector.ports;

import io.waveline.flow.InterfaceCounters;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;

/**
 * What a port counted of one direction of its link between two samples.
 *
 * @param errorCount damaged frames
 * @param discardCount packets that the sender's queue dropped; empty if the receiver counted, or if
 *     a sample lacks the counter
 */
public record PortTraffic(
    int directedLink,
    long fromMs,
    long toMs,
    long octetCount,
    long packetCount,
    long errorCount,
    OptionalLong discardCount) {

  /** Samples are timed by their arrival, which is too imprecise for a shorter interval. */
  private static final long MIN_INTERVAL_MS = 900;

  /** A lower share of lost packets slows TCP too little to take a link out of service. */
  public static final double MIN_LOSS_RATE = 5e-4;

  /** A port's interval only overlaps a loss, so this share of the loss rate counts as all of it. */
  public static final double MIN_DISCARDED_SHARE = 0.2;

  private static final int MIN_ERROR_COUNT = 20;

  /** Returns nothing if the port was down, or its counters were reset or are unavailable. */
  static Optional<PortTraffic> subtractReadings(
      PortReading earlier, PortReading later, boolean isOutput) {
    InterfaceCounters first = earlier.counters();
    InterfaceCounters last = later.counters();
    long octetCount =
        isOutput
            ? last.outputOctets() - first.outputOctets()
            : last.inputOctets() - first.inputOctets();
    long errorCount =
        subtractCounters(
            first,
            last,
            isOutput ? InterfaceCounters::outputErrors : InterfaceCounters::inputErrors);
    if (!earlier.isUp()
        || !later.isUp()
        || last.sequence() - first.sequence() < 0
        || later.timeMs() - earlier.timeMs() < MIN_INTERVAL_MS
        || octetCount <= 0
        || errorCount > Integer.MAX_VALUE) {
      return Optional.empty();
    }
    return Optional.of(
        new PortTraffic(
            isOutput ? later.port() : later.port() ^ 1,
            earlier.timeMs(),
            later.timeMs(),
            octetCount,
            subtractCounters(
                first,
                last,
                isOutput ? InterfaceCounters::outputPackets : InterfaceCounters::inputPackets),
            errorCount,
            isOutput ? subtractDiscards(first, last) : OptionalLong.empty()));
  }

  private static OptionalLong subtractDiscards(InterfaceCounters first, InterfaceCounters last) {
    return (first.outputDiscards() == InterfaceCounters.UNAVAILABLE
            || last.outputDiscards() == InterfaceCounters.UNAVAILABLE)
        ? OptionalLong.empty()
        : OptionalLong.of(subtractCounters(first, last, InterfaceCounters::outputDiscards));
  }

  private static long subtractCounters(
      InterfaceCounters first, InterfaceCounters last, ToIntFunction<InterfaceCounters> counter) {
    return Integer.toUnsignedLong(counter.applyAsInt(last) - counter.applyAsInt(first));
  }

  public double computeUtilization(double speedGbps) {
    return 8.0 * (double) octetCount / (speedGbps * 1e6 * (double) (toMs - fromMs));
  }

  /** Returns the utilization after {@code onsetMs}, if it was {@code usualUtilization} before. */
  public double estimateUtilizationSince(long onsetMs, double usualUtilization, double speedGbps) {
    return usualUtilization
        + (computeUtilization(speedGbps) - usualUtilization) / computeShareSince(onsetMs);
  }

  /** Returns the share of the interval that follows {@code onsetMs}. */
  double computeShareSince(long onsetMs) {
    return (double) (toMs - Math.max(fromMs, onsetMs)) / (double) (toMs - fromMs);
  }

  /** Returns the share of the interval that is between {@code startMs} and {@code endMs}. */
  public double computeOverlapShare(long startMs, long endMs) {
    return (double) Math.max(0, Math.min(toMs, endMs) - Math.max(fromMs, startMs))
        / (double) (toMs - fromMs);
  }

  double computeErrorsPerMs() {
    return (double) errorCount / (double) (toMs - fromMs);
  }

  boolean hasExcessErrors() {
    return errorCount >= MIN_ERROR_COUNT && computeErrorRate() >= MIN_LOSS_RATE;
  }

  /**
   * Returns this interval, with the mean packet size of {@code other} if it has no packet count.
   */
  PortTraffic estimatePacketCount(PortTraffic other) {
    long estimate =
        Math.round((double) octetCount / (double) other.octetCount * (double) other.packetCount);
    return packetCount > 0
        ? this
        : new PortTraffic(
            directedLink, fromMs, toMs, octetCount, estimate, errorCount, discardCount);
  }

  /** Returns this interval with the octets of {@code minUtilization}, if it has fewer. */
  PortTraffic withMinUtilization(double minUtilization, double speedGbps) {
    long minOctetCount = (long) (minUtilization * speedGbps * 1e6 * (double) (toMs - fromMs) / 8);
    return new PortTraffic(
        directedLink,
        fromMs,
        toMs,
        Math.max(octetCount, minOctetCount),
        packetCount,
        errorCount,
        discardCount);
  }

  public double computeErrorRate() {
    return computeShare(errorCount);
  }

  /** Returns the discarded share of the packets; empty if {@link #discardCount} is. */
  public OptionalDouble computeDiscardRate() {
    return discardCount.stream().mapToDouble(this::computeShare).findAny();
  }

  /** Returns whether discards were counted, and reach {@code minRate} of the packets. */
  public boolean hasDiscardRate(double minRate) {
    return computeDiscardRate().stream().anyMatch(rate -> rate >= minRate);
  }

  /** The packet counter may be unavailable or have wrapped, so jumbo frames give a lower bound. */
  double computeShare(long count) {
    return (double) count
        / (double) (count + Math.max(packetCount, Math.ceilDiv(octetCount, 9216)));
  }
}
