package io.waveline.detector.ports;

import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What a host's own counters show about its link. A sample also proves that the host was running.
 */
public final class HostPort {
  /** Linux also counts frames of unknown protocols, such as LLDP, as dropped. */
  private static final int MIN_DISCARD_COUNT = 100;

  private final TrackedPort hostEnd;
  private final @Nullable TrackedPort switchEnd;

  HostPort(TrackedPort hostEnd, @Nullable TrackedPort switchEnd) {
    this.hostEnd = hostEnd;
    this.switchEnd = switchEnd;
  }

  /**
   * Returns the share of its input that the host dropped, if that was harmful after {@code
   * onsetMs}.
   */
  public OptionalDouble findDiscardRate(long onsetMs) {
    int discardCount =
        hostEnd.latest().counters().inputDiscards() - hostEnd.previous().counters().inputDiscards();
    return hostEnd.computeTraffic(/* isOutput= */ false).stream()
        .filter(traffic -> traffic.toMs() > onsetMs && discardCount >= MIN_DISCARD_COUNT)
        .mapToDouble(traffic -> traffic.computeShare(discardCount))
        .filter(rate -> rate >= PortTraffic.MIN_LOSS_RATE)
        .findAny();
  }

  /**
   * Returns a direction that delivered no octet in an interval after {@code onsetMs}, although the
   * host was running and sending. A firewall or an idle host would still get ARP and SYNs.
   */
  public OptionalInt findBlockedDirection(long onsetMs) {
    if (isOnlySending(hostEnd.previous(), hostEnd.latest(), onsetMs)) {
      return OptionalInt.of(1);
    }
    if (switchEnd != null) {
      for (PortReading earlier : List.of(switchEnd.oldest(), switchEnd.previous())) {
        if (isOnlySending(earlier, switchEnd.latest(), onsetMs)
            && (hasSentBetween(hostEnd.oldest(), hostEnd.previous(), earlier, switchEnd.latest())
                || hasSentBetween(
                    hostEnd.previous(), hostEnd.latest(), earlier, switchEnd.latest()))) {
          return OptionalInt.of(0);
        }
      }
    }
    return OptionalInt.empty();
  }

  /** The host's interval must lie within the switch's, or the host may have paused in that. */
  private static boolean hasSentBetween(
      PortReading hostEarlier,
      PortReading hostLater,
      PortReading switchEarlier,
      PortReading switchLater) {
    return isSending(hostEarlier, hostLater)
        && hostEarlier.timeMs() > switchEarlier.timeMs()
        && hostLater.timeMs() < switchLater.timeMs();
  }

  private static boolean isOnlySending(PortReading earlier, PortReading later, long onsetMs) {
    return earlier.timeMs() >= onsetMs
        && isSending(earlier, later)
        && later.counters().inputOctets() > 0
        && later.counters().inputOctets() == earlier.counters().inputOctets()
        && later.counters().inputDiscards() == earlier.counters().inputDiscards();
  }

  /** A {@link CompactReading} has rounded octets, and is excluded by its equal packet count. */
  private static boolean isSending(PortReading earlier, PortReading later) {
    return PortTraffic.subtractReadings(earlier, later, /* isOutput= */ true)
        .filter(traffic -> traffic.packetCount() > 0)
        .isPresent();
  }
}
