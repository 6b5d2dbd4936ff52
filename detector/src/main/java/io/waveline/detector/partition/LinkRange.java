package io.waveline.detector.partition;

import java.util.stream.IntStream;

/**
 * The links whose lower end is one of some consecutive switches, or a host whose first switch is
 * one of them. They are three ranges of link indexes, each with an exclusive end.
 *
 * @param hostLinks the first cable of each host
 * @param furtherHostLinks the other cables of multihomed hosts
 * @param switchLinks the links between switches
 */
public record LinkRange(
    int region,
    IndexRange switches,
    IndexRange hostLinks,
    IndexRange furtherHostLinks,
    IndexRange switchLinks) {

  public int getLinkCount() {
    return hostLinks.size() + furtherHostLinks.size() + switchLinks.size();
  }

  public boolean containsLink(int link) {
    return hostLinks.contains(link)
        || furtherHostLinks.contains(link)
        || switchLinks.contains(link);
  }

  /** Returns the links in ascending order. */
  public IntStream listLinks() {
    return IntStream.concat(
        IntStream.concat(hostLinks.stream(), furtherHostLinks.stream()), switchLinks.stream());
  }

  /** Returns the range from the start of this one to the end of {@code last}. */
  LinkRange extendTo(LinkRange last) {
    return new LinkRange(
        region,
        switches.extendTo(last.switches),
        hostLinks.extendTo(last.hostLinks),
        furtherHostLinks.extendTo(last.furtherHostLinks),
        switchLinks.extendTo(last.switchLinks));
  }
}
