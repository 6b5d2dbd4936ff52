package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.deficit.DeficitSample;
import io.waveline.detector.hashing.LabelRequest;
import io.waveline.detector.ports.PortCollector;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.Round;
import io.waveline.detector.sampling.HeaderScan;
import io.waveline.detector.sampling.HeaderSummary;
import io.waveline.detector.sampling.HopQuery;
import io.waveline.detector.shard.CountScan;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.shard.IncrementalScan;
import io.waveline.detector.topology.NameMismatch;
import io.waveline.flow.FlowMessage;
import io.waveline.window.MessageList;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The worker side of the detector for one window, over a growing list of messages. */
public final class ShardAnalysis {
  private final MessageList messages;
  private final CounterPool pool;
  private WindowContext context;
  private MessageList sflowMessages = new MessageList();
  private @Nullable IncrementalScan scan;
  private @Nullable CountedShard counted;
  private @Nullable PartialCounts partial;

  /** The counts that were taken from {@code scan} before the query. */
  private record PartialCounts(CountSummary summary, IncrementalScan scan) {}

  /** What the evidence round needs from the count round. */
  private record CountedShard(
      List<CountSummary> summaries,
      IncrementalScan scan,
      DeficitSample sample,
      HeaderScan headers) {
    byte[] collectEvidence(
        BinaryReader reader,
        MessageList sflowMessages,
        PortCollector ports,
        List<NameMismatch> mismatches) {
      EvidenceQuery query = EvidenceQuery.readFrom(reader);
      EvidenceSummary evidence = scan.collectEvidence(query, sflowMessages);
      summaries.forEach(
          summary -> summary.addDeferredCounts(query.links(), evidence.getDeferredCounts()));
      BinaryWriter writer = new BinaryWriter().writeRaw(evidence.encode());
      new SwitchSummary(
              sample,
              ports.createSummary(query.links()),
              headers.answerQuery(HopQuery.readFrom(reader)),
              scan.collectLabels(LabelRequest.readFrom(reader)),
              mismatches)
          .writeTo(writer);
      return writer.toByteArray();
    }
  }

  public ShardAnalysis(WindowContext context, MessageList messages, CounterPool pool) {
    this.context = context;
    this.messages = messages;
    this.pool = pool;
  }

  /** Starts to count with an encoded {@link CountQuery}, unless that is under way. */
  public void setModel(byte[] model) {
    if (scan == null || !scan.hasModel(model)) {
      scan = new IncrementalScan(context, messages, model, pool);
    }
  }

  /**
   * If the later routes change any counts, all messages are counted again when the query arrives.
   */
  public void extendRoutes(WindowContext newContext) {
    context = newContext;
    if (scan != null && !scan.extendRoutes(context)) {
      scan = null;
    }
  }

  /** Counts the new messages, and those that waited for the present routes. */
  public void countReadyMessages() {
    if (scan != null) {
      scan.countReadyMessages();
    }
  }

  /**
   * Handles the replacement of a message by a {@code copy} with other records. Counts cannot be
   * withdrawn, so all messages are counted again when the query arrives.
   */
  public void handleReplacement(FlowMessage copy) {
    if (scan != null && scan.isReady(copy)) {
      scan = null;
    }
  }

  /** Sets the sFlow messages that count, which are known only when the window is frozen. */
  public void setSflowMessages(MessageList sflowMessages) {
    this.sflowMessages = sflowMessages;
  }

  /** Returns a summary of the links' counts so far, which the next answer leaves out; only once. */
  public Optional<byte[]> takePartialSummary() {
    if (scan == null || partial != null) {
      return Optional.empty();
    }
    partial = new PartialCounts(scan.takeLinkCounts(), scan);
    return Optional.of(encodeCounts(partial.summary, new HeaderSummary()));
  }

  public byte[] answer(byte[] query) {
    BinaryReader reader = new BinaryReader(query);
    return switch (Round.readFrom(reader)) {
      case COUNT -> finishCounts(query);
      case EVIDENCE -> {
        CountedShard shard =
            Objects.requireNonNull(counted, "the evidence query must follow a count query");
        counted = null;
        yield shard.collectEvidence(
            reader,
            sflowMessages,
            collectPorts(),
            NameMismatch.listInWindow(context.topology(), messages, sflowMessages));
      }
    };
  }

  private byte[] finishCounts(byte[] query) {
    setModel(query);
    IncrementalScan finished = Objects.requireNonNull(scan);
    HeaderScan headers = new HeaderScan(context.topology());
    CountScan counts = finished.countRemainingMessages(sflowMessages, headers::addSwitch);
    CountSummary summary = counts.createSummary();
    headers.addOtherMessages(messages, sflowMessages, context.startMs());
    PartialCounts taken = partial;
    scan = null;
    partial = null;
    counted =
        new CountedShard(
            taken != null && taken.scan.equals(finished)
                ? List.of(taken.summary, summary)
                : List.of(summary),
            finished,
            counts.getDeficitSample(),
            headers);
    if (taken == null || taken.scan.equals(finished)) {
      return encodeCounts(summary, headers.getSummary());
    }
    // The messages were counted again, so the partial summary is withdrawn.
    BinaryWriter writer = new BinaryWriter();
    DetectorSummaries.merge(
        Stream.of(
                encodeCounts(summary, headers.getSummary()),
                encodeCounts(taken.summary.negateRows(), new HeaderSummary()))
            .map(BinaryReader::new)
            .toList(),
        writer);
    return writer.toByteArray();
  }

  private static byte[] encodeCounts(CountSummary counts, HeaderSummary headers) {
    BinaryWriter writer = new BinaryWriter().writeRaw(counts.encode());
    headers.writeTo(writer);
    return writer.toByteArray();
  }

  private PortCollector collectPorts() {
    PortCollector ports = new PortCollector(context.topology());
    FlowMessage message = new FlowMessage();
    for (int index = 0; index < sflowMessages.size(); index++) {
      ports.addMessage(
          sflowMessages.getMessage(index, message), sflowMessages.getExporterSwitch(index));
    }
    ports.addPolledMessages(messages);
    return ports;
  }
}
