package io.waveline.flow.decoding;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.flow.BigEndian;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The templates and options of all exporters. Sessions are keyed by a 64-bit hash and equal
 * definitions are interned, so in a fabric of like switches a lookup touches no memory that belongs
 * to one switch except its slot in the table.
 */
public final class SessionTable {
  private static final int FORMAT_VERSION = 5;
  private static final int VERSION_WITHOUT_POSITIONS = 4;
  private static final int VERSION_WITHOUT_DEFECTS = 2;
  private static final int VERSION_WITHOUT_COLLECTOR_PORTS = 1;
  private static final int ALL_DEFECTS_MASK = 0xff;
  static final int MAX_SESSIONS = 1 << 19;
  private static final int MAX_INTERNED_VALUES = 1 << 14;

  /** Exposes the arrays of the hash table. */
  private static final class SessionMap<V> extends Long2ObjectLinkedOpenHashMap<V> {
    private static final long serialVersionUID = 1;

    /** Loads the key and the value in the first slot of {@code sessionKey}. */
    long loadSlot(long sessionKey) {
      int index = (int) HashCommon.mix(sessionKey) & mask;
      return value[index] == null ? 0 : key[index];
    }
  }

  /** The encoded sessions that have one template table. */
  private static final class SessionGroup {
    final BinaryWriter entries = new BinaryWriter();
    int sessionCount;
  }

  /** In the order in which they last sent a definition. */
  private final SessionMap<Session> sessions = new SessionMap<>();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the load.
  private long prefetchedKey;

  private final ObjectOpenHashSet<Object> internedValues = new ObjectOpenHashSet<>();
  private final @Nullable Template[] recentTemplates = new Template[256];
  final TemplateValidity validity = new TemplateValidity();
  private final LongOpenHashSet restoredKeys = new LongOpenHashSet();
  private long revision;
  private int encodedVersion = FORMAT_VERSION;
  private boolean hasSharedOptions;
  final CollectorPorts collectorPorts = new CollectorPorts();
  final StreamPositions positions = new StreamPositions();

  SessionTable() {
    sessions.defaultReturnValue(Session.EMPTY);
  }

  /** Returns a number that increases whenever a template or an option changes. */
  public long getRevision() {
    return revision;
  }

  /**
   * Returns a number that increases whenever the result of {@link #encode} should be saved again.
   */
  public long getEncodingRevision() {
    return revision + positions.getRevision();
  }

  /** Returns the key of a socket and domain. An IPFIX session adds its collector port to it. */
  static long computeKey(Datagram datagram, ExportProtocol protocol, long domain, int sourcePort) {
    long stream = domain << 32 | (long) protocol.getCode() << 16 | sourcePort;
    return Hashing.komihash5_0()
        .hashLongLongLongToLong(datagram.sourceHigh, datagram.sourceLow, stream);
  }

  void recordCollectorPort(long sessionKey, int collectorPort) {
    if (collectorPorts.recordSession(sessionKey, collectorPort)) {
      revision++;
    }
  }

  /** Saves {@code session} for a NetFlow v9 stream that has moved away from its templates' port. */
  void putMovedSession(Datagram datagram, long domain, Session session) {
    long key = computeMovedKey(datagram, domain);
    if (!session.equals(get(key))) {
      put(key, session);
    }
    restoredKeys.remove(key);
  }

  /** Returns what an earlier process passed to {@link #putMovedSession}, or an empty session. */
  Session findMovedSession(Datagram datagram, long domain, boolean hasExporterRestarted) {
    long key = computeMovedKey(datagram, domain);
    return restoredKeys.contains(key)
        ? getCurrent(key, datagram, hasExporterRestarted)
        : Session.EMPTY;
  }

  private static long computeMovedKey(Datagram datagram, long domain) {
    return computeKey(datagram, ExportProtocol.NETFLOW9, domain, 0) + 1;
  }

  /** Returns the options that the domains of the exporter of {@code datagram} share. */
  Session getSharedSession(Datagram datagram, boolean hasExporterRestarted) {
    return getCurrent(computeSharedKey(datagram), datagram, hasExporterRestarted);
  }

  void updateSharedOptions(Datagram datagram, long domain, Long2LongOpenHashMap updates) {
    long key = computeSharedKey(datagram);
    ExporterOptions previous = getSharedSession(datagram, false).options();
    ExporterOptions options = previous.withSharedUpdates(updates, domain, datagram.captureTimeUs);
    if (options.equals(previous)) {
      markRefreshed(key);
    } else {
      put(key, Session.EMPTY.withOptions(options));
    }
  }

  /** Returns false if {@link #getSharedSession} is empty for every exporter. */
  boolean hasSharedOptions() {
    return hasSharedOptions;
  }

  private static long computeSharedKey(Datagram datagram) {
    return Hashing.komihash5_0().hashLongLongToLong(datagram.sourceHigh, datagram.sourceLow);
  }

  /** Starts the cache miss of {@link #get}, so that other work can overlap it. */
  void prefetchSession(long key) {
    prefetchedKey = sessions.loadSlot(key);
  }

  /** Starts the cache misses of a stream's positions, if it has the usual template of that id. */
  void prefetchPositions(long streamKey, int templateId) {
    positions.prefetchStream(streamKey, templateId);
    Template template = recentTemplates[templateId % recentTemplates.length];
    if (template != null) {
      validity.restarts.prefetchTemplate(TemplateValidity.computeKey(streamKey, template));
    }
  }

  Session get(long key) {
    return sessions.get(key);
  }

  /**
   * Returns the session after {@link ExporterOptions#expireValues} at the time of {@code datagram}.
   */
  Session getCurrent(long key, Datagram datagram, boolean hasExporterRestarted) {
    Session session = get(key);
    if (session.options().hasExpiredValues(datagram.captureTimeUs, hasExporterRestarted)) {
      session =
          session.withOptions(
              session.options().expireValues(datagram.captureTimeUs, hasExporterRestarted));
      put(key, session);
    }
    return session;
  }

  /** Stores {@code session}; a full table drops the one that has gone longest without a refresh. */
  void put(long key, Session session) {
    hasSharedOptions |= !session.hasTemplates();
    sessions.putAndMoveToLast(key, internValue(session));
    if (sessions.size() > MAX_SESSIONS) {
      sessions.removeFirst();
    }
    revision++;
  }

  void markRefreshed(long key) {
    sessions.getAndMoveToLast(key);
  }

  /** Parses a template record, unless it equals the last one that any exporter gave its id. */
  Template compileTemplate(int setId, byte[] data, int offset, int limit)
      throws MalformedDatagramException {
    int slot = BigEndian.getUnsignedShort(data, offset) % recentTemplates.length;
    Template template = recentTemplates[slot];
    if (template == null || !template.matches(setId, data, offset, limit)) {
      template = internValue(new Template(setId, data, offset, limit));
      recentTemplates[slot] = template;
    }
    return template;
  }

  @SuppressWarnings("unchecked") // Only instances of one class are equal.
  <T> T internValue(T value) {
    if (internedValues.size() == MAX_INTERNED_VALUES) {
      internedValues.clear();
    }
    return (T) internedValues.addOrGet(value);
  }

  /**
   * Encodes the present definitions, each distinct template table once. The release that saved the
   * restored sessions must be able to read the result after a rollback, so new fields go at the
   * end, where earlier releases ignore them.
   */
  public byte[] encode() {
    // Sessions share most of their tables and options, so each instance is looked at once.
    Map<TemplateTable, SessionGroup> groups = new LinkedHashMap<>();
    IdentityHashMap<TemplateTable, SessionGroup> groupsByInstance = new IdentityHashMap<>();
    IdentityHashMap<ExporterOptions, byte[]> encodedOptions = new IdentityHashMap<>();
    for (var entry : Long2ObjectMaps.fastIterable(sessions)) {
      Session session = entry.getValue();
      SessionGroup group =
          groupsByInstance.computeIfAbsent(
              session.templates(), table -> groups.computeIfAbsent(table, _ -> new SessionGroup()));
      group.sessionCount++;
      group
          .entries
          .writeLong(entry.getLongKey())
          .writeRaw(encodedOptions.computeIfAbsent(session.options(), ExporterOptions::encode));
    }
    BinaryWriter writer = new BinaryWriter().writeByte(encodedVersion);
    writer.writeVarLong(groups.size());
    groups.forEach(
        (table, group) ->
            writer
                .writeList(
                    table.templates,
                    (template, _) ->
                        writer.writeByte(template.setId).writeBytes(template.definition))
                .writeVarLong(group.sessionCount)
                .writeRaw(group.entries.getBuffer(), 0, group.entries.size()));
    collectorPorts.writeTo(writer);
    if (encodedVersion == VERSION_WITHOUT_POSITIONS) {
      writeEarlierDefects(writer);
    }
    positions.writeTo(writer);
    validity.writeTo(writer);
    return writer.toByteArray();
  }

  /**
   * Adds the sessions of {@link #encode}.
   *
   * @throws InvalidInputException if {@code encoded} is corrupt; no session is then added
   */
  public void restore(byte[] encoded) {
    int version =
        Math.clamp(
            new BinaryReader(encoded).readByte(), VERSION_WITHOUT_COLLECTOR_PORTS, FORMAT_VERSION);
    BinaryReader reader = new BinaryReader(encoded).requireVersion("template", version);
    Map<Long, Session> restored = new LinkedHashMap<>();
    for (int tables = reader.readVarInt(); tables > 0; tables--) {
      TemplateTable table = TemplateTable.EMPTY.withTemplates(reader.readList(this::readTemplate));
      for (int keys = reader.readVarInt(); keys > 0; keys--) {
        restored.put(reader.readLong(), new Session(table, ExporterOptions.readFrom(reader)));
      }
    }
    if (version > VERSION_WITHOUT_COLLECTOR_PORTS) {
      collectorPorts.readEntries(reader);
    }

    boolean hasAllDefects =
        version > VERSION_WITHOUT_POSITIONS || readEarlierDefects(reader, version);
    if (version > VERSION_WITHOUT_POSITIONS || reader.getRemaining() > 0) {
      positions.readEntries(reader);
      validity.readEntries(reader);
    } else if (!hasAllDefects) {
      restored.values().stream()
          .flatMap(session -> session.templates().templates.stream())
          .forEach(template -> validity.acceptDefects(template.hashCode()));
    }
    restored.forEach(this::put);
    validity.markAllRestored();
    restoredKeys.addAll(restored.keySet());
    encodedVersion = Math.max(version, VERSION_WITHOUT_POSITIONS);
  }

  /** Writes version 4's usual defects: a mask for each template, and none of single exporters. */
  private void writeEarlierDefects(BinaryWriter writer) {
    writer
        .writeList(
            validity.listDefectiveTemplateHashes(),
            (hash, _) -> writer.writeInt(hash).writeByte(ALL_DEFECTS_MASK))
        .writeVarLong(0);
  }

  /**
   * Reads the usual defects of versions 3 and 4, and returns whether they name every template that
   * has one. Earlier versions have none, and version 4 also has those of single exporters.
   */
  private boolean readEarlierDefects(BinaryReader reader, int version) {
    if (version <= VERSION_WITHOUT_DEFECTS) {
      return false;
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int templateHash = reader.readInt();
      if (reader.readByte() != 0) {
        validity.acceptDefects(templateHash);
      }
    }
    boolean isComplete = true;
    for (int remaining = version == VERSION_WITHOUT_POSITIONS ? reader.readVarInt() : 0;
        remaining > 0;
        remaining--) {
      // A hash of the exporter and the template, its defects, and its longest run of others.
      var _ = reader.readLong();
      isComplete &= reader.readByte() == 0;
      var _ = reader.readByte();
    }
    return isComplete;
  }

  private Template readTemplate(BinaryReader reader) {
    int setId = reader.readByte();
    byte[] definition = reader.readBytes();
    try {
      MalformedDatagramException.requireLength("a template header", 4, definition.length);
      return compileTemplate(setId, definition, 0, definition.length);
    } catch (MalformedDatagramException failure) {
      throw new InvalidInputException("invalid saved template: " + failure.getMessage());
    }
  }
}
