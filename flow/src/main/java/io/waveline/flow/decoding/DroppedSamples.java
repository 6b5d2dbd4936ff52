package io.waveline.flow.decoding;

import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.decoding.SampleSources.Counters;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Counts the samples that an sFlow agent has dropped since its last datagram. The samples of a
 * datagram are collected first, so that the lookups of their sources overlap.
 */
final class DroppedSamples {
  private static final int MAX_AGENT_COUNT = 1 << 20;
  private static final int VALUES_PER_SAMPLE = 4;

  private final SampleSources sources = new SampleSources();

  /** Has only the agents that have reported a drop. */
  private final Long2ObjectOpenHashMap<SampleDrops> agents = new Long2ObjectOpenHashMap<>();

  private final LongArrayList sourceKeys = new LongArrayList();

  /** For each sample: its {@link Counters} and its sampling interval. */
  private final IntArrayList values = new IntArrayList();

  private long agentKey;

  void startDatagram(long agentKey) {
    this.agentKey = agentKey;
    sourceKeys.clear();
    values.clear();
  }

  void addSample(long sourceId, int sequence, int pool, int drops, int interval) {
    sourceKeys.add(SampleSources.computeKey(agentKey, sourceId));
    values.add(sequence);
    values.add(pool);
    values.add(drops);
    values.add(interval);
  }

  /** Returns the count, and marks the message of {@code writer} if the count may be too low. */
  int finishDatagram(FlowMessageWriter writer) {
    sources.reserveSlots(sourceKeys.size());
    for (int index = 0; index < sourceKeys.size(); index++) {
      sources.prefetchSlot(sourceKeys.getLong(index));
    }
    long totalCount = 0;
    SampleDrops agent = agents.get(agentKey);
    for (int index = 0; index < sourceKeys.size(); index++) {
      int offset = index * VALUES_PER_SAMPLE;
      Counters sample =
          new Counters(values.getInt(offset), values.getInt(offset + 1), values.getInt(offset + 2));
      int slot = sources.findSlot(sourceKeys.getLong(index));
      if (sources.hasSample(slot) && sample.isObsoletedBy(sources.getCounters(slot))) {
        // Another copy, or a later datagram, has stated its drops.
        writer.markDropCountPartial();
        continue;
      }
      if (agent == null && sample.drops() != 0) {
        agent = addAgent();
      }
      int count =
          agent == null ? 0 : agent.countNewDrops(sources, slot, sample, values.getInt(offset + 3));
      sources.putSample(
          slot, sourceKeys.getLong(index), sample, agent == null ? 0 : agent.getHighestDrops());
      if (count == SampleDrops.UNKNOWN) {
        writer.markDropCountPartial();
      } else {
        totalCount += count;
      }
    }
    return (int) Math.min(totalCount, FlowMessage.MAX_RECORD_COUNT);
  }

  private SampleDrops addAgent() {
    if (agents.size() == MAX_AGENT_COUNT) {
      agents.clear();
    }
    SampleDrops agent = new SampleDrops();
    agents.put(agentKey, agent);
    return agent;
  }
}
