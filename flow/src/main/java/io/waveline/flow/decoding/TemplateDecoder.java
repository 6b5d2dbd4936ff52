package io.waveline.flow.decoding;

import static io.waveline.flow.BigEndian.getInt;
import static io.waveline.flow.BigEndian.getUnsignedInt;
import static io.waveline.flow.BigEndian.getUnsignedShort;
import static io.waveline.flow.decoding.MalformedDatagramException.requireLength;

import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.decoding.TemplateValidity.State;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes IPFIX (RFC 7011) and NetFlow v9 (RFC 3954), which differ in header and set ids.
 *
 * <pre>
 * IPFIX:      version u16 | length u16 |              seconds u32 | sequence u32 | domain u32
 * NetFlow v9: version u16 | count u16  | uptime u32 | seconds u32 | sequence u32 | source id u32
 * </pre>
 */
final class TemplateDecoder {
  private static final int SET_HEADER_LENGTH = 4;

  private final SessionTable sessions;
  private final SessionTransaction transaction;
  private final FlowMessageWriter writer;
  private final BiConsumer<IpAddress, String> warnings;

  /** By the low bits of the template id. A dual-stack exporter alternates between short sets. */
  private final DataSet[] dataSets = Stream.generate(DataSet::new).limit(8).toArray(DataSet[]::new);

  private final Long2LongOpenHashMap optionUpdates = new Long2LongOpenHashMap();

  /** Holds the records of one set without their variable-length fields; see {@link Field}. */
  private final byte[] compactedRecords = new byte[Long.BYTES + 0xffff];

  private final Long2LongOpenHashMap sharedOptionUpdates = new Long2LongOpenHashMap();
  private final SourcePorts sourcePorts = new SourcePorts();
  private final NtpFractions ntpFractions = new NtpFractions();

  // The message being decoded.
  private Datagram datagram = new Datagram();
  private DataSet dataSet = dataSets[0];
  private long exportTimeMs;

  /** Increases with each message, and with each set that can change a template or an option. */
  private long definitionsVersion;

  private long sessionKey;
  private boolean usesOwnTemplates;

  /** The same for the sessions of a NetFlow v9 stream, which can inherit from each other. */
  private long streamKey;

  private boolean hasExporterRestarted;

  /** A datagram that waits for templates is decoded several times. Only the first changes state. */
  private boolean isFirstAttempt;

  private int setCount;
  private long domain;
  private int sequence;
  private boolean isIpfix;
  private int headerUptimeMs;
  private int optionsRecordCount;

  /** Whether nothing puts the template of the present data set in doubt. */
  private boolean isTemplateConfirmed;

  TemplateDecoder(
      SessionTable sessions, FlowMessageWriter writer, BiConsumer<IpAddress, String> warnings) {
    this.sessions = sessions;
    this.transaction = new SessionTransaction(sessions);
    this.writer = writer;
    this.warnings = warnings;
  }

  FlowMessage decode(Datagram datagram, ExportProtocol protocol, boolean isFirstAttempt)
      throws MalformedDatagramException {
    byte[] data = datagram.data;
    isIpfix = protocol == ExportProtocol.IPFIX;
    int headerLength = isIpfix ? 16 : 20;
    int length = isIpfix ? getUnsignedShort(data, datagram.offset + 2) : datagram.length;
    requireLength("the message", length, datagram.length);
    requireLength("the message header", headerLength, length);
    int body = datagram.offset + headerLength;
    headerUptimeMs = getInt(data, datagram.offset + 4);
    exportTimeMs = getUnsignedInt(data, body - 12) * 1000;
    definitionsVersion++;
    sequence = getInt(data, body - 8);
    this.datagram = datagram;
    this.isFirstAttempt = isFirstAttempt;
    domain = getUnsignedInt(data, body - 4);
    optionsRecordCount = 0;
    setCount = 0;
    sharedOptionUpdates.clear();
    sessionKey =
        SessionTable.computeKey(datagram, protocol, domain, datagram.sourcePort)
            + (isIpfix ? datagram.collectorPort : 0);
    streamKey = isIpfix ? sessionKey : SourcePorts.computeKey(datagram, domain);
    int templateId = findFirstTemplateId(data, body, datagram.offset + length);
    sessions.prefetchSession(sessionKey);
    sessions.prefetchPositions(streamKey, templateId);
    long payloadHash = FlowMessageWriter.hashPayload(data, datagram.offset, datagram.length);
    Netflow9Stream stream = isIpfix ? null : sourcePorts.findStream(datagram, domain, sequence);
    hasExporterRestarted =
        sessions.positions.detectRestart(
            streamKey, templateId, sequence, exportTimeMs / 1000, getUptimeMs());
    if (isFirstAttempt && getUptimeMs() == 0) {
      sessions.validity.restarts.wraps.recordMessage(
          streamKey, sequence, length, exportTimeMs / 1000);
    }
    Session session = stream == null ? findIpfixSession() : findNetflow9Session(stream);
    transaction.begin(sessionKey, session, exportTimeMs, sequence, datagram.captureTimeUs);
    writer.start(
        protocol,
        datagram.sourceHigh,
        datagram.sourceLow,
        sessions.collectorPorts.getStreamPort(sessionKey, datagram),
        domain,
        sequence,
        exportTimeMs);
    int undecodedBytes = readSets(data, body, datagram.offset + length);
    if (isFirstAttempt && transaction.hasDefinitions()) {
      commitDefinitions();
    }
    int recordCount = writer.getRecordCount() + optionsRecordCount;
    if (isFirstAttempt) {
      // Under every rule of numbering, a message with records advances the number.
      sessions.positions.recordMessage(
          streamKey,
          templateId,
          sequence + Math.min(1, writer.getRecordCount()),
          exportTimeMs / 1000,
          datagram.captureTimeUs);
    }
    reportRecordWarnings();
    int increment;
    if (stream == null) {
      increment = recordCount;
    } else if (isFirstAttempt) {
      increment =
          stream.recordMessage(
              datagram,
              sequence,
              setCount,
              recordCount,
              usesOwnTemplates || transaction.hasDefinitions());
    } else {
      increment = stream.setNumbering.getIncrement(setCount);
    }
    return writer.finish(payloadHash, increment, undecodedBytes);
  }

  private long getUptimeMs() {
    return isIpfix ? 0 : Integer.toUnsignedLong(headerUptimeMs);
  }

  /** Returns the id of the first data set, or 0. {@link #readSets} refuses invalid lengths. */
  private static int findFirstTemplateId(byte[] data, int offset, int limit) {
    for (int set = offset;
        limit - set >= SET_HEADER_LENGTH && getInt(data, set) != 0;
        set += Math.max(SET_HEADER_LENGTH, getUnsignedShort(data, set + 2))) {
      if (getUnsignedShort(data, set) >= Template.MIN_ID) {
        return getUnsignedShort(data, set);
      }
    }
    return 0;
  }

  /** Returns the session of {@link #sessionKey}, or the one that it inherits. */
  private Session findIpfixSession() {
    Session session = getSession(sessionKey);
    if (session.hasTemplates()) {
      return session;
    }
    var _ = sessions.collectorPorts.recordSession(sessionKey, datagram.collectorPort);
    // Saved templates of the first release have no collector port in their keys.
    return getSession(sessionKey - datagram.collectorPort);
  }

  private Session findNetflow9Session(Netflow9Stream stream) {
    int port = datagram.sourcePort;
    Session ownSession = getSession(sessionKey);
    int templatePort =
        stream.selectTemplatePort(port, sequence, ownSession.hasTemplates(), !isFirstAttempt);
    usesOwnTemplates = ownSession.hasTemplates() && templatePort == port;
    if (usesOwnTemplates) {
      return ownSession;
    }
    Session session =
        getSession(
            SessionTable.computeKey(datagram, ExportProtocol.NETFLOW9, domain, templatePort));
    if (!session.hasTemplates()) {
      return sessions.findMovedSession(datagram, domain, hasExporterRestarted);
    }
    sessions.putMovedSession(datagram, domain, session);
    return session;
  }

  private Session getSession(long key) {
    return sessions.getCurrent(key, datagram, hasExporterRestarted);
  }

  private void commitDefinitions() {
    if (isIpfix) {
      sessions.recordCollectorPort(sessionKey, datagram.collectorPort);
    }
    for (Template template : transaction.commit()) {
      reportWarnings(template);
    }
    if (!sharedOptionUpdates.isEmpty()) {
      sessions.updateSharedOptions(datagram, domain, sharedOptionUpdates);
    }
  }

  /** Returns the size of the sets that have no valid template or a reserved id. */
  private int readSets(byte[] data, int offset, int limit) throws MalformedDatagramException {
    int undecodedBytes = 0;
    // A short tail, or a zero set header and everything after it, is padding.
    for (int set = offset; limit - set >= SET_HEADER_LENGTH && getInt(data, set) != 0; ) {
      int setId = getUnsignedShort(data, set);
      int setLength = getUnsignedShort(data, set + 2);
      requireLength("a set header", SET_HEADER_LENGTH, setLength);
      requireLength("a set", setLength, limit - set);
      int start = set + SET_HEADER_LENGTH;
      set += setLength;
      setCount++;
      if (setId >= Template.MIN_ID) {
        dataSet = dataSets[setId & (dataSets.length - 1)];
        if (readRepeatedSet(setId, start, set)) {
          continue;
        }
        dataSet.checkedTemplate = null;
        dataSet.exportTimeMs = exportTimeMs;
        writer.addTemplateId(setId);
        Template template = transaction.findTemplate(setId);
        if (template == null || !checkTemplate(template, start, set)) {
          undecodedBytes += set - start;
        } else {
          readDataSet(template, data, start, set);
        }
      } else if (isIpfix
          ? setId == Template.IPFIX_TEMPLATE_SET || setId == Template.IPFIX_OPTIONS_SET
          : setId <= Template.NETFLOW9_OPTIONS_SET) {
        definitionsVersion++;
        readTemplateSet(setId, data, start, set);
      } else {
        undecodedBytes += set - start;
      }
    }
    return undecodedBytes;
  }

  /** Reads a set whose template an earlier set has checked. Returns false for any other. */
  private boolean readRepeatedSet(int setId, int offset, int limit) {
    Template template = dataSet.checkedTemplate;
    if (dataSet.checkedVersion != definitionsVersion
        || template == null
        || template.id != setId
        || template.hasPartialRecord(datagram.data, offset, limit)) {
      return false;
    }
    dataSet.offset = offset;
    dataSet.recordCount = (limit - offset) / dataSet.recordLength;
    template.readFlowRecords((FlowLayout) template.layout, dataSet, writer);
    return true;
  }

  /** Returns whether {@code template} may decode the set, and flags the message if in doubt. */
  private boolean checkTemplate(Template template, int offset, int limit)
      throws MalformedDatagramException {
    long key = TemplateValidity.computeKey(streamKey, template);
    if (isFirstAttempt) {
      sessions.validity.restarts.recordData(
          streamKey, key, sequence, exportTimeMs / 1000, getUptimeMs());
    }
    State state = sessions.validity.getState(key);
    if (state == State.STALE
        || (!isIpfix && sessions.validity.isExpired(key, datagram.captureTimeUs))) {
      return false;
    }
    boolean hasPartialRecord = template.hasPartialRecord(datagram.data, offset, limit);
    isTemplateConfirmed = state == State.CONFIRMED && !hasPartialRecord;
    if (isTemplateConfirmed) {
      return true;
    }
    if (state == State.RESTORED && (hasExporterRestarted || hasPartialRecord)) {
      state = State.STALE;
    } else {
      prepareDataSet(template, datagram.data, offset, limit);
      boolean isInspected =
          state != State.RESTORED
              || sessions.validity.selectForInspection(key, template, dataSet.recordCount);
      // An exporter can have a few impossible records of its own.
      int maxImpossibleCount = hasPartialRecord ? 0 : dataSet.recordCount / 2;
      if (isInspected
          && template.layout instanceof FlowLayout layout
          && RecordDefects.countImpossibleRecords(layout, dataSet) > maxImpossibleCount) {
        state = State.STALE;
      } else if (hasPartialRecord) {
        state = State.MISMATCHED;
      }
    }
    if (isFirstAttempt) {
      sessions.validity.setState(key, state);
    }
    writer.markTemplateUnconfirmed();
    return state != State.STALE;
  }

  private void readTemplateSet(int setId, byte[] data, int offset, int limit)
      throws MalformedDatagramException {
    for (int position = offset; limit - position >= 4 && getUnsignedShort(data, position) != 0; ) {
      if (setId != Template.NETFLOW9_OPTIONS_SET && getUnsignedShort(data, position + 2) == 0) {
        // A withdrawal, which a collector on UDP ignores (RFC 7011, section 8.4).
        position += 4;
        continue;
      }
      Template template = transaction.findTemplate(getUnsignedShort(data, position));
      if (template == null || !template.matches(setId, data, position, limit)) {
        template = sessions.compileTemplate(setId, data, position, limit);
      }
      transaction.stageTemplate(template);
      sessions.validity.confirmTemplate(
          TemplateValidity.computeKey(streamKey, template), sequence, datagram.captureTimeUs);
      position += template.definition.length;
    }
  }

  private void readDataSet(Template template, byte[] data, int offset, int limit)
      throws MalformedDatagramException {
    prepareDataSet(template, data, offset, limit);
    if (template.layout instanceof FlowLayout layout) {
      if (isTemplateConfirmed
          && !sessions.validity.recordConfirmedSet(template, layout, dataSet)
          && !template.hasVariableLength()
          && !layout.timing().hasNtpTime()
          && dataSet.flags == 0) {
        dataSet.checkedTemplate = template;
        dataSet.checkedVersion = definitionsVersion;
      }
      template.readFlowRecords(layout, dataSet, writer);
    } else if (template.layout instanceof OptionsLayout layout) {
      definitionsVersion++;
      readOptionsRecords(layout, template.octetField);
    }
  }

  private void prepareDataSet(Template template, byte[] data, int offset, int limit)
      throws MalformedDatagramException {
    dataSet.recordLength = template.getFixedLength();
    if (template.hasVariableLength()) {
      compactRecords(template, data, offset, limit);
    } else {
      dataSet.data = data;
      dataSet.offset = offset;
      dataSet.recordCount = (limit - offset) / dataSet.recordLength;
    }
    if (template.layout instanceof FlowLayout layout) {
      resolveOptions(template.id, layout.timing());
    }
  }

  private void compactRecords(Template template, byte[] data, int offset, int limit)
      throws MalformedDatagramException {
    dataSet.data = compactedRecords;
    dataSet.offset = Long.BYTES;
    dataSet.recordCount = 0;
    dataSet.sectionData = data;
    dataSet.sectionBounds.clear();
    for (int position = offset; limit - position >= template.minRecordLength; ) {
      int target = dataSet.offset + dataSet.recordCount++ * dataSet.recordLength;
      position =
          template.compactRecord(
              data, position, limit, compactedRecords, target, dataSet.sectionBounds);
    }
  }

  private void readOptionsRecords(OptionsLayout layout, @Nullable OctetField interfaceName) {
    optionUpdates.clear();
    for (int index = 0; index < dataSet.recordCount; index++) {
      layout.readRecord(
          dataSet.data,
          dataSet.offset + index * dataSet.recordLength,
          domain,
          optionUpdates,
          sharedOptionUpdates);
      if (interfaceName != null) {
        layout.readInterfaceName(dataSet, index, interfaceName).ifPresent(writer::addInterfaceName);
      }
    }
    transaction.stageOptions(optionUpdates);
    optionsRecordCount += dataSet.recordCount;
  }

  private void resolveOptions(int templateId, TimingFields timing) {
    ExporterOptions options = transaction.getOptions();
    Session shared =
        options.domainInterval <= 0 && sessions.hasSharedOptions()
            ? sessions.getSharedSession(datagram, hasExporterRestarted)
            : Session.EMPTY;
    ExporterOptions sharedOptions = shared.options();
    if (options.hasRestoredValues(isIpfix && timing.needsUptimeOrigin())
        || sharedOptions.hasRestoredValues(false)) {
      writer.markTemplateUnconfirmed();
    }
    dataSet.setOptions(options, sharedOptions, templateId, domain);
    resolveUptime(timing, options.bootTimeMs);
    if (timing.hasNtpTime() && ntpFractions.classifySet(sessionKey, timing, dataSet)) {
      warnings.accept(datagram.getSourceAddress(), NtpFractions.WARNING);
    }
  }

  /** Without a boot time, the flow that ended last is taken to end at the export time. */
  private void resolveUptime(TimingFields timing, long bootTimeMs) {
    dataSet.flags = 0;
    if (!isIpfix) {
      dataSet.exportUptimeMs = headerUptimeMs;
    } else if (bootTimeMs != 0) {
      dataSet.exportUptimeMs = (int) (dataSet.exportTimeMs - bootTimeMs);
    } else if (timing.needsUptimeOrigin()) {
      dataSet.exportUptimeMs = timing.findLatestUptimeMs(dataSet);
      dataSet.flags = FlowRecord.ESTIMATED_TIME;
    }
  }

  private void reportWarnings(Template template) {
    if (template.layout instanceof FlowLayout layout) {
      layout.warnings().forEach(warning -> warnings.accept(datagram.getSourceAddress(), warning));
    }
  }

  private void reportRecordWarnings() {
    if ((writer.getRecordFlags() & FlowRecord.UNDECODED_COUNTERS) != 0) {
      warnings.accept(
          datagram.getSourceAddress(),
          "records have further traffic in postOctetDeltaCount (23), responderOctets (232) or an unsupported reverse counter, so the load is unknown; export each direction in octetDeltaCount (1)");
    }
    if ((writer.getRecordFlags() & FlowRecord.UNKNOWN_SAMPLING) != 0) {
      warnings.accept(
          datagram.getSourceAddress(),
          "the sampling interval is unknown: its parameters are unsupported or contradictory, or were not announced for an hour; set sampling_interval in devices.csv");
    }
  }
}
