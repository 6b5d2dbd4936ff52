package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.StreamKey;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The encoded {@link AgentLeases} and {@link SampleSequences} of sFlow sub-agents. sFlow has no
 * export time, so two relays may assign one datagram to different windows; only the first of these
 * counts it. The worker that has an agent's datagrams advances its leases, and the exporter
 * partition only stores them.
 */
final class SflowHistory {
  private static final Section SECTION = new Section("sflow_history", 6);

  private static final int FIRST_VERSION_WITH_SAMPLES = 5;

  /** Shared by all agents, at about 8 bytes each. */
  private static final int RECENT_HASH_BUDGET = 1 << 16;

  /** Shared by the agents that {@link AgentLeases#needsMoreHashes need more}. */
  private static final int EXTRA_HASH_BUDGET = 1 << 17;

  /** Shared by the agents that retain hashes {@link AgentLeases#limitSize by their age}. */
  static final int AGED_HASH_BUDGET = 1 << 20;

  static final int MAX_AGED_COUNT = 1 << 17;
  static final int MIN_RECENT_COUNT = 16;
  static final int MAX_RECENT_COUNT = 1 << 14;

  /** Bounds the checkpoint if a faulty switch keeps changing its sub-agent id. */
  private static final int MAX_AGENT_COUNT = 1 << 19;

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record Entry(
      long endMs, boolean needsMoreHashes, int agedCount, byte[] encoded, byte[] samples) {}

  private final NavigableMap<StreamKey, Entry> agents = new TreeMap<>();

  /** Of the whole fabric, if {@link #setUsage} has been called. */
  private Usage usage = Usage.NONE;

  private Predicate<StreamKey> isOmitted = _ -> false;

  /**
   * What some agents use of the budgets that all agents share.
   *
   * @param extraAgentCount how many of them share {@link #EXTRA_HASH_BUDGET}
   * @param agedAgentCount how many of them retain hashes by their age
   * @param agedHashCount the number of those hashes
   */
  record Usage(int agentCount, int extraAgentCount, int agedAgentCount, long agedHashCount) {
    static final Usage NONE = new Usage(0, 0, 0, 0);

    Usage add(Usage other) {
      return new Usage(
          agentCount + other.agentCount,
          extraAgentCount + other.extraAgentCount,
          agedAgentCount + other.agedAgentCount,
          agedHashCount + other.agedHashCount);
    }

    void writeTo(BinaryWriter writer) {
      writer.writeVarLong(agentCount).writeVarLong(extraAgentCount);
      writer.writeVarLong(agedAgentCount).writeVarLong(agedHashCount);
    }

    static Usage readFrom(BinaryReader reader) {
      return new Usage(
          reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarLong());
    }
  }

  /** Reads the checkpoint of an exporter partition. */
  static SflowHistory readCheckpoint(Checkpoint checkpoint) {
    return readSection(checkpoint).orElseGet(SflowHistory::new);
  }

  /** {@code coverage} supplies the counted numbers if {@code checkpoint} predates this section. */
  static SflowHistory readCheckpoint(Checkpoint checkpoint, CoverageEstimator coverage) {
    return readSection(checkpoint)
        .orElseGet(
            () ->
                SflowMigration.convertSequences(
                    coverage.getCountedSequences(), checkpoint.getEndMs()));
  }

  private static Optional<SflowHistory> readSection(Checkpoint checkpoint) {
    long endMs = checkpoint.getEndMs();
    return checkpoint.readAnyVersion(
        SECTION,
        (reader, version) ->
            version > SflowMigration.FIRST_VERSION_WITH_LEASES
                ? readFrom(reader, version, _ -> true)
                : version == SflowMigration.FIRST_VERSION_WITH_LEASES
                    ? SflowMigration.readLeases(reader)
                    : SflowMigration.readEpochs(reader, endMs));
  }

  void setOmittedAgents(Predicate<StreamKey> isAgentOmitted) {
    isOmitted = isAgentOmitted;
  }

  Usage getUsage() {
    return usage;
  }

  void setUsage(Usage fabricUsage) {
    usage = fabricUsage;
  }

  /** Returns the agents of each exporter partition. */
  List<SflowHistory> splitByPartition(Topology topology, PartitionLayout layout) {
    Map<Integer, SflowHistory> parts =
        groupAgents(key -> layout.findExporterPartition(topology.findSwitch(key.exporter())));
    return IntStream.range(0, layout.getExporterPartitionCount())
        .mapToObj(index -> parts.computeIfAbsent(index, _ -> new SflowHistory()))
        .toList();
  }

  /** Returns the groups in ascending order. */
  Map<Integer, SflowHistory> groupAgents(ToIntFunction<StreamKey> findGroup) {
    Map<Integer, SflowHistory> groups = new TreeMap<>();
    agents.forEach(
        (key, entry) ->
            groups
                .computeIfAbsent(findGroup.applyAsInt(key), _ -> new SflowHistory())
                .putEntry(key, entry));
    return groups;
  }

  /** Retains only the agents that {@code isNeeded} accepts. */
  static SflowHistory readFrom(BinaryReader reader, Predicate<StreamKey> isNeeded) {
    return readFrom(reader, SECTION.version(), isNeeded);
  }

  private static SflowHistory readFrom(
      BinaryReader reader, int version, Predicate<StreamKey> isNeeded) {
    SflowHistory history = new SflowHistory();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      StreamKey key = StreamKey.readFrom(reader);
      Entry entry =
          new Entry(
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readVarInt(),
              reader.readBytes(),
              version < FIRST_VERSION_WITH_SAMPLES ? new byte[0] : reader.readBytes());
      if (isNeeded.test(key)) {
        history.agents.put(key, entry);
      }
      history.countEntry(entry, 1);
    }
    return history;
  }

  AgentLeases decodeAgent(StreamKey key) {
    if (isOmitted.test(key)) {
      throw new IllegalStateException("the query omits the sFlow history of " + key.exporter());
    }
    Entry entry = agents.get(key);
    return entry == null ? new AgentLeases() : AgentLeases.decode(entry.encoded);
  }

  void putAgent(StreamKey key, AgentLeases agent) {
    putEntry(key, createEntry(agent, 0, new byte[0]));
  }

  SampleSequences decodeSamples(StreamKey key) {
    return SampleSequences.decode(getSamples(key));
  }

  private byte[] getSamples(StreamKey key) {
    Entry entry = agents.get(key);
    return entry == null ? new byte[0] : entry.samples;
  }

  /** Must follow {@link #putLimitedAgent}. */
  void putSamples(StreamKey key, SampleSequences samples) {
    agents.computeIfPresent(
        key,
        (_, entry) ->
            new Entry(
                entry.endMs,
                entry.needsMoreHashes,
                entry.agedCount,
                entry.encoded,
                samples.encode()));
  }

  /** Puts {@code agent} into {@code changes}, with the hashes that this history has room for. */
  void putLimitedAgent(StreamKey key, AgentLeases agent, long nowMs, SflowHistory changes) {
    int agedCount = agent.limitSize(getRecentCount(agent), getAgedLimit(key), nowMs);
    changes.putEntry(key, createEntry(agent, agedCount, getSamples(key)));
  }

  private static Entry createEntry(AgentLeases agent, int agedCount, byte[] samples) {
    return new Entry(agent.getEndMs(), agent.needsMoreHashes(), agedCount, agent.encode(), samples);
  }

  /** An agent gets an equal share, or what it has and an equal share of the unused budget. */
  private int getAgedLimit(StreamKey key) {
    Entry entry = agents.get(key);
    long shareCount = usage.agedAgentCount + 1L;
    long grownCount =
        (entry == null ? 0 : entry.agedCount)
            + (AGED_HASH_BUDGET - usage.agedHashCount) / shareCount;
    return Math.clamp(Math.max(AGED_HASH_BUDGET / shareCount, grownCount), 0, MAX_AGED_COUNT);
  }

  /** Returns how many hashes of recent datagrams {@code agent} may retain. */
  int getRecentCount(AgentLeases agent) {
    int extraCount = agent.needsMoreHashes() ? EXTRA_HASH_BUDGET / (usage.extraAgentCount + 1) : 0;
    return Math.clamp(
        Math.max(extraCount, RECENT_HASH_BUDGET / Math.max(1, usage.agentCount)),
        MIN_RECENT_COUNT,
        MAX_RECENT_COUNT);
  }

  void putAll(SflowHistory changes) {
    changes.agents.forEach(this::putEntry);
  }

  private void putEntry(StreamKey key, Entry entry) {
    countEntry(agents.put(key, entry), -1);
    countEntry(entry, 1);
  }

  private void countEntry(@Nullable Entry entry, int sign) {
    if (entry != null) {
      usage =
          usage.add(
              new Usage(
                  sign,
                  entry.needsMoreHashes ? sign : 0,
                  entry.agedCount > 0 ? sign : 0,
                  (long) sign * entry.agedCount));
    }
  }

  /** Applies a window's changes, and removes the longest silent agents beyond the limit. */
  void addWindow(SflowHistory changes, long endMs) {
    putAll(changes);
    releaseSilentHashes(endMs);
    if (agents.size() > MAX_AGENT_COUNT) {
      agents.entrySet().stream()
          .sorted(Comparator.comparingLong(entry -> entry.getValue().endMs))
          .limit(agents.size() - MAX_AGENT_COUNT)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(key -> countEntry(agents.remove(key), -1));
    }
  }

  /** No worker limits an agent without datagrams, so its hashes expire here. */
  private void releaseSilentHashes(long nowMs) {
    if (usage.agedAgentCount > 0) {
      agents.entrySet().stream()
          .filter(
              entry ->
                  entry.getValue().agedCount > 0
                      && entry.getValue().endMs <= nowMs - AgentLeases.HASH_RETENTION_MS)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(key -> putLimitedAgent(key, decodeAgent(key), nowMs, this));
    }
  }

  void writeCheckpoint(Checkpoint checkpoint) {
    if (!agents.isEmpty()) {
      checkpoint.writeSection(SECTION, this::writeTo);
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        agents.entrySet(),
        (entry, _) -> {
          entry.getKey().writeTo(writer);
          writer
              .writeVarLong(entry.getValue().endMs)
              .writeBoolean(entry.getValue().needsMoreHashes)
              .writeVarLong(entry.getValue().agedCount)
              .writeBytes(entry.getValue().encoded)
              .writeBytes(entry.getValue().samples);
        });
  }
}
