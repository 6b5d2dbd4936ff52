package io.waveline.analysis.step;

import io.waveline.analysis.MessageList;
import io.waveline.analysis.WindowContext;
import io.waveline.analysis.coverage.CountedSequences;
import io.waveline.analysis.coverage.StreamKey;
import io.waveline.analysis.coverage.StreamTally;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Selects the messages that count in a window as they arrive, and tallies them for coverage. */
final class Deduplicator {
  /** The source port is not part of a message's identity, so copies may differ in it. */
  private record Domain(long exporterHigh, long exporterLow, int protocol, long id) {}

  /** The least copy of each message, in order of arrival. */
  final MessageList messages = new MessageList();

  private final WindowContext context;
  private final Map<Domain, DomainMessages> domains = new HashMap<>();

  /** By switch: the domain of its latest message. */
  private final @Nullable DomainMessages[] recentDomains;

  private ContentHash digest = new ContentHash(0, 0);

  Deduplicator(WindowContext context) {
    this.context = context;
    recentDomains = new DomainMessages[context.topology().getSwitchCount()];
  }

  /** Returns whether {@code message} has replaced an earlier copy that has other records. */
  boolean addMessage(FlowMessage message) {
    if (Windows.getStartMs(message.getExportTimeMs()) != context.startMs()) {
      throw new IllegalArgumentException(
          "a message exported at %d ms is not in the window at %d ms"
              .formatted(message.getExportTimeMs(), context.startMs()));
    }
    DomainMessages domain = getDomain(message);
    int copyIndex = domain.addIfAbsent(message);
    if (copyIndex == DomainMessages.NO_COPY) {
      digest = addHash(digest, message, 1);
      return false;
    }
    FlowMessage copy = messages.getMessage(copyIndex, new FlowMessage());
    if (message.compareCopies(copy) >= 0) {
      return false;
    }
    digest = addHash(addHash(digest, copy, -1), message, 1);
    domain.replaceMessage(copyIndex, message);
    return !message.hasSameRecords(copy);
  }

  /**
   * Summarizes the frozen window, without the sFlow datagrams that are already {@code counted}.
   *
   * @param sflowMessages receives the other sFlow datagrams, by exporter and in sequence order
   */
  InputSummary createSummary(CountedSequences counted, MessageList sflowMessages) {
    List<DomainMessages> sortedDomains = new ArrayList<>(domains.values());
    sortedDomains.sort(
        Comparator.<DomainMessages>comparingInt(domain -> domain.exporterSwitch)
            .thenComparing(domain -> domain.key));
    List<StreamTally> tallies = new ArrayList<>();
    MessageList repeatedMessages = new MessageList();
    for (DomainMessages domain : sortedDomains) {
      if (!domain.isSflow()) {
        tallies.addAll(domain.computeTallies(_ -> true));
        continue;
      }
      IntPredicate wasCounted = counted.getPredicate(domain.key);
      tallies.addAll(
          domain.computeTallies(
              index -> {
                FlowMessage message = messages.getMessage(index, new FlowMessage());
                boolean isNew = !wasCounted.test((int) message.getSequence());
                (isNew ? sflowMessages : repeatedMessages)
                    .addMessage(message, domain.exporterSwitch);
                return isNew;
              }));
    }
    tallies.sort(Comparator.comparing(StreamTally::getKey));
    ContentHash sum = digest;
    for (int index = 0; index < repeatedMessages.size(); index++) {
      sum = addHash(sum, repeatedMessages.getMessage(index, new FlowMessage()), -1);
    }
    return new InputSummary(sum, tallies);
  }

  private DomainMessages getDomain(FlowMessage message) {
    int device = context.topology().findSwitch(message.getExporterHigh(), message.getExporterLow());
    if (device == Topology.NONE) {
      return getOrCreateDomain(message);
    }
    DomainMessages domain = recentDomains[device];
    if (domain == null || !domain.isDomainOf(message)) {
      domain = getOrCreateDomain(message);
      recentDomains[device] = domain;
    }
    return domain;
  }

  private DomainMessages getOrCreateDomain(FlowMessage message) {
    Domain key =
        new Domain(
            message.getExporterHigh(),
            message.getExporterLow(),
            message.getProtocol().getCode(),
            message.getDomain());
    DomainMessages domain = domains.get(key);
    if (domain == null) {
      domain =
          new DomainMessages(
              new StreamKey(message.getExporter(), key.protocol, key.id, 0), context, messages);
      domains.put(key, domain);
    }
    return domain;
  }

  private static ContentHash addHash(ContentHash sum, FlowMessage message, int sign) {
    // Without the format version: every version of a message gives the same verdict.
    ContentHash hash =
        ContentHash.of(message.getData(), message.getOffset() + 1, message.getLength() - 1);
    return new ContentHash(sum.high() + sign * hash.high(), sum.low() + sign * hash.low());
  }
}
