package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.ShardAnalysis;
import io.waveline.detector.shard.CounterPool;
import io.waveline.flow.FlowMessage;
import io.waveline.window.MessageList;
import io.waveline.window.WindowContext;
import java.util.List;
import java.util.Optional;

/**
 * Analyzes the messages of some exporters in one window, and answers the localizer's queries. With
 * a model, it counts each message as soon as the routes of its export second are known. No answer
 * depends on when batches, models and routes arrive. One thread at a time.
 */
public final class WindowWorker {
  private WindowContext context;
  private final Deduplicator deduplicator;
  private final ShardAnalysis analysis;

  /** The batches of the constructor, which are read once the model is known. */
  private List<byte[]> unreadBatches = List.of();

  private boolean isFrozen;

  /** Creates a worker without messages. {@code context} may be partial. */
  public WindowWorker(WindowContext context, CounterPool pool) {
    this.context = context;
    deduplicator = new Deduplicator(context);
    analysis = new ShardAnalysis(context, deduplicator.messages, pool);
  }

  /** Creates a worker for a frozen window. It does no work before the first query. */
  public WindowWorker(WindowContext context, List<byte[]> messageBatches) {
    this(context, new CounterPool());
    unreadBatches = messageBatches;
  }

  public void addBatch(byte[] batch) {
    addBatch(batch, 0, batch.length);
  }

  /**
   * Adds valid messages of this window, in any order and with duplicates. All messages of one
   * exporter go to one worker. The worker keeps a reference to {@code data}.
   */
  public void addBatch(byte[] data, int offset, int length) {
    addMessages(data, offset, length);
    analysis.countReadyMessages();
  }

  /** Like {@link #addBatch} for each. It is faster, since all are ordered by exporter together. */
  public void addBatches(List<byte[]> batches) {
    batches.forEach(batch -> addMessages(batch, 0, batch.length));
    analysis.countReadyMessages();
  }

  private void addMessages(byte[] data, int offset, int length) {
    if (isFrozen) {
      throw new IllegalStateException(
          "a batch arrived after the first query of the window at " + context.startMs() + " ms");
    }
    FlowMessage message = new FlowMessage();
    for (int position = offset; position < offset + length; position += message.getLength()) {
      if (deduplicator.addMessage(message.wrap(data, position))) {
        analysis.handleReplacement(message);
      }
    }
  }

  /** Announces the model that the first query is expected to contain. */
  public void setModel(byte[] model) {
    if (!isFrozen) {
      analysis.setModel(model);
      analysis.countReadyMessages();
    }
  }

  /** Extends the routes. The other inputs must be equal, because answers may have left already. */
  public void setContext(WindowContext newContext) {
    context.requireSameWindow(newContext);
    if (newContext.routing().getToMs() > context.routing().getToMs()) {
      context = newContext;
      analysis.extendRoutes(context);
      analysis.countReadyMessages();
    }
  }

  /**
   * Returns most of the first round's answer ahead of the query, if anything is counted yet. The
   * caller must add it to the answers of that round.
   */
  public Optional<byte[]> takePartialSummary() {
    return analysis
        .takePartialSummary()
        .map(
            summary ->
                new BinaryWriter(1 + summary.length)
                    .writeBoolean(false)
                    .writeRaw(summary)
                    .getBuffer());
  }

  /**
   * Answers the queries of {@link InProcessStep#getQuery}, in their order or again from the first.
   */
  public byte[] answer(byte[] query) {
    context.requireAllRoutes();
    BinaryReader reader = new BinaryReader(query);
    boolean isFirstRound = reader.readBoolean();
    byte[] detectorQuery = reader.readBytes();
    BinaryWriter writer = new BinaryWriter().writeBoolean(isFirstRound);
    if (isFirstRound) {
      setModel(detectorQuery);
      addBatches(unreadBatches);
      unreadBatches = List.of();
      isFrozen = true;
      MessageList sflowMessages = new MessageList();
      deduplicator
          .createSummary(
              SflowQuery.readFrom(reader)
                  .decodeHistory(context.topology(), deduplicator::hasDomain),
              reader.readLong(),
              sflowMessages)
          .writeTo(writer);
      analysis.setSflowMessages(sflowMessages);
    } else if (!isFrozen) {
      throw new IllegalStateException("a later query arrived before the first round's");
    }
    return writer.writeRaw(analysis.answer(detectorQuery)).toByteArray();
  }
}
