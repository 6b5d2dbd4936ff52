package io.waveline.flow.decoding;

import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * Follows a NetFlow v9 stream whose source port a proxy changes. RFC 3954 identifies a stream by
 * its address and source id alone, but two processes on one address may share a source id and
 * define different templates. Only one stream's sequence numbers continue from port to port. A
 * constant number cannot tell the two apart, so a port then uses another's templates only until it
 * has its own.
 *
 * <pre>
 * state: bit 63..32 last sequence number | 31..16 last port | 15..0 port of the templates
 * </pre>
 */
final class SourcePorts {
  private static final int MAX_STREAM_COUNT = 1 << 19;

  /** A stream with one port is recorded at one message in this many, which spares a cache miss. */
  private static final int RECORDING_PERIOD = 31;

  private static final int NO_MESSAGE = -1;

  /** Two processes that start together repeat a number once. */
  private static final int MIN_CONSTANT_REPEATS = 2;

  private static final int MAX_LOST_MESSAGES = 4096;
  private static final int MAX_REORDERED_MESSAGES = 16;

  // A stream's score rises by 1 with each change of port that continues its sequence.
  private static final int MAX_SCORE = 24;
  private static final int REORDER_PENALTY = 8;
  private static final int SEPARATE_PROCESSES_SCORE = -64;

  /** From this score on, the stream's newest templates replace even those of the port itself. */
  private static final int MIN_OVERRIDING_SCORE = 12;

  private final Long2IntOpenHashMap offsetsByStream = new Long2IntOpenHashMap();

  /** For each stream: the state, the score, and how often its last sequence number was repeated. */
  private final LongArrayList words = new LongArrayList();

  private final LongOpenHashSet multiPortStreams = new LongOpenHashSet();

  SourcePorts() {
    offsetsByStream.defaultReturnValue(-1);
  }

  /** Returns whether to track a message whose port has templates. */
  boolean isTracked(Datagram datagram, long domain, int sequence) {
    return sequence % RECORDING_PERIOD == 0
        || (!multiPortStreams.isEmpty() && multiPortStreams.contains(computeKey(datagram, domain)));
  }

  static long computeKey(Datagram datagram, long domain) {
    return SessionTable.computeKey(datagram, ExportProtocol.NETFLOW9, domain, 0);
  }

  /** Returns the offset of a stream's state, which begins with the given message if it is new. */
  int findStream(Datagram datagram, long domain, int sequence) {
    long streamKey = computeKey(datagram, domain);
    int port = datagram.sourcePort;
    int offset = offsetsByStream.get(streamKey);
    if (offset < 0) {
      if (offsetsByStream.size() == MAX_STREAM_COUNT) {
        offsetsByStream.clear();
        words.clear();
        multiPortStreams.clear();
      }
      offset = words.size();
      offsetsByStream.put(streamKey, offset);
      words.add(packState(sequence, port, port));
      words.add(0);
      words.add(NO_MESSAGE);
    } else if (getLastPort(offset) != port) {
      multiPortStreams.add(streamKey);
    }
    return offset;
  }

  /** Returns the port whose templates decode a message from {@code port}. */
  int selectTemplatePort(int stream, int port, int sequence, boolean hasOwnTemplates) {
    return computeScore(stream, port, sequence) >= (hasOwnTemplates ? MIN_OVERRIDING_SCORE : 1)
            || (!hasOwnTemplates && countRepeats(stream, sequence) >= MIN_CONSTANT_REPEATS)
        ? (char) words.getLong(stream)
        : port;
  }

  /** {@code hasNewestTemplates} is whether the message defined templates or used its port's. */
  void recordMessage(int stream, int port, int sequence, boolean hasNewestTemplates) {
    int templatePort = hasNewestTemplates ? port : (char) words.getLong(stream);
    words.set(stream + 1, computeScore(stream, port, sequence));
    words.set(stream + 2, countRepeats(stream, sequence));
    words.set(stream, packState(sequence, port, templatePort));
  }

  private long countRepeats(int stream, int sequence) {
    return sequence == getLastSequence(stream) ? words.getLong(stream + 2) + 1 : 0;
  }

  private int getLastSequence(int stream) {
    return (int) (words.getLong(stream) >> Integer.SIZE);
  }

  private int getLastPort(int stream) {
    return (int) words.getLong(stream) >>> Character.SIZE;
  }

  private long computeScore(int stream, int port, int sequence) {
    long score = words.getLong(stream + 1);
    if (getLastPort(stream) == port) {
      return score;
    }
    int gap = sequence - getLastSequence(stream);
    if (gap > MAX_LOST_MESSAGES || gap < -MAX_REORDERED_MESSAGES) {
      // An established stream has restarted; any other is two processes.
      return score >= MIN_OVERRIDING_SCORE ? 1 : SEPARATE_PROCESSES_SCORE;
    }
    return gap > 0
        ? Math.min(MAX_SCORE, score + 1)
        : Math.max(Math.min(0, score), score - REORDER_PENALTY);
  }

  private static long packState(int sequence, int port, int templatePort) {
    return (long) sequence << Integer.SIZE | (long) port << Character.SIZE | templatePort;
  }
}
