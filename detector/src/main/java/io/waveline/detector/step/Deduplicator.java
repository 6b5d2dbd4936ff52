package io.waveline.detector.step;

import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.coverage.RemoteRecords;
import io.waveline.coverage.StreamKey;
import io.waveline.coverage.StreamTally;
import io.waveline.coverage.TrailingSilence;
import io.waveline.detector.step.AgentLeases.Novelty;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.RecordUnpacker;
import io.waveline.window.MessageList;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** Copies with records that lost against a provisional copy with other records. */
  private final List<FlowMessage> conflictingCopies = new ArrayList<>();

  /** By message index: the copies behind a message that counts as undecoded. */
  private final Map<Integer, DecodingConflict> conflicts = new HashMap<>();

  private final RecordColumns sampledRecords = new RecordColumns();
  private final IntArrayList sampledIndexes = new IntArrayList();
  private final BinaryWriter hashBuffer = new BinaryWriter();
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
    FlowMessage copy = getMessage(copyIndex);
    FlowMessage selected = selectCopy(copyIndex, copy, message);
    if (selected.equals(copy)) {
      return false;
    }
    digest = addHash(addHash(digest, copy, -1), selected, 1);
    domain.replaceMessage(copyIndex, selected);
    return !selected.hasSameRecords(copy)
        || selected.getUndecodedBytes() != copy.getUndecodedBytes();
  }

  /** Returns what counts once {@code message} joins the copies behind {@code counted}. */
  private FlowMessage selectCopy(int index, FlowMessage counted, FlowMessage message) {
    DecodingConflict conflict = conflicts.isEmpty() ? null : conflicts.remove(index);
    FlowMessage previous = conflict == null ? counted : conflict.leastCopy();
    boolean isLeast = message.compareCopies(previous) < 0;
    FlowMessage least = isLeast ? message : previous;
    FlowMessage discarded = isLeast ? previous : message;
    recordConflict(discarded, least);
    if (least.conflictsWith(discarded)) {
      conflict = DecodingConflict.of(least, discarded);
    } else if (conflict != null && least.conflictsWith(conflict.otherCopy())) {
      conflict = DecodingConflict.of(least, conflict.otherCopy());
    } else {
      return least;
    }
    conflicts.put(index, conflict);
    return conflict.createUndecodedCopy();
  }

  /**
   * Summarizes the frozen window, without the sFlow datagrams that {@code history} may have.
   *
   * @param historyId of the cluster whose lease tokens are valid
   * @param sflowMessages receives the other sFlow datagrams, by exporter and in sequence order
   */
  InputSummary createSummary(SflowHistory history, long historyId, MessageList sflowMessages) {
    List<DomainMessages> sortedDomains = new ArrayList<>(domains.values());
    sortedDomains.sort(
        Comparator.<DomainMessages>comparingInt(domain -> domain.exporterSwitch)
            .thenComparing(domain -> domain.key));
    List<StreamTally> tallies = new ArrayList<>();
    SflowHistory changedAgents = new SflowHistory();
    RejectedMessages rejected = findConflictingCopies();
    RemoteRecords remoteRecords = new RemoteRecords();
    ContentHash sum = digest;
    for (DomainMessages domain : sortedDomains) {
      if (!domain.isSflow()) {
        tallies.addAll(domain.computeTallies(_ -> true));
        sampleRecords(domain, _ -> true, remoteRecords);
        continue;
      }
      int[] indexes = domain.listMessageIndexes();
      AgentLeases agent = history.decodeAgent(domain.key);
      List<SflowDatagram> datagrams =
          Arrays.stream(indexes)
              .mapToObj(index -> agent.readMessage(getMessage(index), historyId))
              .toList();
      Novelty[] novelties = agent.admitWindow(datagrams);
      SampleSequences samples = history.decodeSamples(domain.key);
      IntOpenHashSet countedIndexes = new IntOpenHashSet();
      long refusedRecordCount = 0;
      TrailingSilence silence = new TrailingSilence();
      for (int position = 0; position < indexes.length; position++) {
        FlowMessage message = getMessage(indexes[position]);
        if (novelties[position] == Novelty.NEW) {
          countedIndexes.add(indexes[position]);
          samples.addDatagram(message);
          if (message.getRecordCount() > 0) {
            silence.addDatagram(message.getExportTimeMs() - context.startMs());
          }
          sflowMessages.addMessage(message, domain.exporterSwitch);
        } else {
          sum = addHash(sum, message, -1);
        }
        refusedRecordCount +=
            novelties[position] == Novelty.UNPROVEN ? message.getRecordCount() : 0;
        if (novelties[position].isRefused()) {
          rejected.addPossibleCopy(domain.key, message.getSequence());
        }
      }
      for (int position = 0; position < indexes.length; position++) {
        if (!novelties[position].isRefused()) {
          rejected.exemptDatagram(getMessage(indexes[position]));
        }
      }
      history.putLimitedAgent(domain.key, agent, context.getEndMs(), changedAgents);
      changedAgents.putSamples(domain.key, samples);
      // An sFlow domain has at most one tally.
      for (StreamTally tally : domain.computeTallies(countedIndexes::contains)) {
        tally.addRefusedRecords(refusedRecordCount);
        tally.setTrailingSilence(silence);
        samples.finishWindow(tally);
        tallies.add(tally);
      }
      sampleRecords(domain, countedIndexes::contains, remoteRecords);
    }
    tallies.sort(Comparator.comparing(StreamTally::getKey));
    StreamTally.finishAll(tallies);
    return new InputSummary(
        sum,
        InputSummary.encodeTallies(tallies, context.topology()),
        changedAgents,
        rejected,
        remoteRecords);
  }

  private void sampleRecords(
      DomainMessages domain, IntPredicate isCounted, RemoteRecords remoteRecords) {
    if (domain.exporterSwitch == Topology.NONE) {
      return;
    }
    sampledIndexes.clear();
    int rowCount = 0;
    int[] indexes = domain.listMessageIndexes();
    // Every prefix of the bit-reversed order is spread evenly over the window.
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(indexes.length);
    for (int rank = 0; rank < 1 << bitCount && rowCount < RemoteRecords.SAMPLE_SIZE; rank++) {
      int position = indexes.length - 1 - (Integer.reverse(rank) >>> (Integer.SIZE - bitCount));
      if (position >= 0 && isCounted.test(indexes[position])) {
        sampledIndexes.add(indexes[position]);
        rowCount += getMessage(indexes[position]).getRowCount();
      }
    }

    sampledRecords.clear();
    RecordUnpacker unpacker = sampledRecords.startUnpacking(rowCount);
    sampledIndexes.forEach((int index) -> unpacker.addMessage(getMessage(index)));
    unpacker.finishRows();
    remoteRecords.addRecords(
        context.topology(), domain.exporterSwitch, sampledRecords, domain.countRecords(isCounted));
  }

  boolean hasDomain(StreamKey key) {
    return domains.containsKey(
        new Domain(key.exporter().high(), key.exporter().low(), key.protocol(), key.domain()));
  }

  private void recordConflict(FlowMessage discarded, FlowMessage retained) {
    if (isConflict(discarded, retained)) {
      conflictingCopies.add(new FlowMessage().wrap(discarded.getData(), discarded.getOffset()));
    }
  }

  private RejectedMessages findConflictingCopies() {
    RejectedMessages rejected = new RejectedMessages();
    conflicts.values().forEach(conflict -> rejected.addAllCopies(conflict.leastCopy()));
    for (FlowMessage copy : conflictingCopies) {
      if (isConflict(copy, getMessage(getDomain(copy).addIfAbsent(copy)))) {
        rejected.addConflictingCopy(copy);
      }
    }
    return rejected;
  }

  private static boolean isConflict(FlowMessage discarded, FlowMessage retained) {
    return retained.isProvisional()
        && discarded.getRecordCount() > 0
        && !discarded.hasSameRecords(retained);
  }

  private FlowMessage getMessage(int index) {
    return messages.getMessage(index, new FlowMessage());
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
      domain = new DomainMessages(DomainMessages.createKey(message), context, messages);
      domains.put(key, domain);
    }
    return domain;
  }

  private ContentHash addHash(ContentHash sum, FlowMessage message, int sign) {
    ContentHash hash = message.hashContent(hashBuffer);
    return new ContentHash(sum.high() + sign * hash.high(), sum.low() + sign * hash.low());
  }
}
