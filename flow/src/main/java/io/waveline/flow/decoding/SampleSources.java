package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The counters in the latest flow sample of each sFlow data source. */
final class SampleSources {
  /** Of agents and data sources together. */
  private static final int MAX_ENTRY_COUNT = 1 << 21;

  /** The cumulative counters of one flow sample. */
  record Counters(int sequence, int pool, int drops) {
    /** Returns whether it is a copy of {@code latest} or was overtaken by it. */
    boolean isObsoletedBy(Counters latest) {
      if (sequence != latest.sequence) {
        return isReordered(sequence, latest.sequence);
      }
      return equals(latest) || isReordered(pool, latest.pool) || isReordered(drops, latest.drops);
    }
  }

  /** One data source, as of its latest sample. */
  static final class Source {
    Counters counters = new Counters(0, 0, 0);
    boolean hasSample;

    /** The highest {@code drops} of the agent. */
    int agentDrops;
  }

  /** One sub-agent. */
  static final class Agent {
    final SampleDrops drops = new SampleDrops();
    private final Long2ObjectOpenHashMap<Source> sources = new Long2ObjectOpenHashMap<>(2);
  }

  private final Long2ObjectOpenHashMap<Agent> agents = new Long2ObjectOpenHashMap<>();
  private int sourceCount;

  /** Returns whether {@code counter} is lower, but not as far as after a restart. */
  static boolean isReordered(int counter, int latest) {
    long distance = Integer.toUnsignedLong(latest - counter);
    return counter - latest < 0 && distance < Integer.toUnsignedLong(counter);
  }

  Agent getAgent(long key) {
    if (agents.size() + sourceCount >= MAX_ENTRY_COUNT) {
      agents.clear();
      sourceCount = 0;
    }
    return agents.computeIfAbsent(key, _ -> new Agent());
  }

  Source getSource(Agent agent, long sourceId) {
    Source source = agent.sources.get(sourceId);
    if (source == null) {
      source = new Source();
      agent.sources.put(sourceId, source);
      sourceCount++;
    }
    return source;
  }
}
