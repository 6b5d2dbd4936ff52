package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.flow.Datagram;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/**
 * Tells apart the IPFIX sessions from one socket to several collector ports. Each has its own
 * sequence numbers, but a normalized message has only one port to identify its stream.
 */
final class CollectorPorts {
  private static final int MAX_ENTRY_COUNT = 1 << 19;

  private final Long2IntOpenHashMap firstPortsBySocket = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap masksBySession = new Long2IntOpenHashMap();

  /** Returns whether the session is new. */
  boolean recordSession(long sessionKey, int collectorPort) {
    if (getEntryCount() >= MAX_ENTRY_COUNT) {
      firstPortsBySocket.clear();
      masksBySession.clear();
    }
    int previousSize = getEntryCount();
    long socketKey = sessionKey - collectorPort;
    int firstPort = firstPortsBySocket.computeIfAbsent(socketKey, (long _) -> collectorPort);
    if (firstPort != collectorPort) {
      masksBySession.put(sessionKey, firstPort ^ collectorPort);
    }
    return getEntryCount() > previousSize;
  }

  /** Returns the source port for a socket's first session, and another number for each other. */
  int getStreamPort(long sessionKey, Datagram datagram) {
    return datagram.sourcePort ^ (masksBySession.isEmpty() ? 0 : masksBySession.get(sessionKey));
  }

  void writeTo(BinaryWriter writer) {
    for (Long2IntOpenHashMap map : List.of(firstPortsBySocket, masksBySession)) {
      writer.writeList(
          map.long2IntEntrySet(),
          (entry, _) -> writer.writeLong(entry.getLongKey()).writeVarLong(entry.getIntValue()));
    }
  }

  void readEntries(BinaryReader reader) {
    for (Long2IntOpenHashMap map : List.of(firstPortsBySocket, masksBySession)) {
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        map.put(reader.readLong(), reader.readVarInt());
      }
    }
  }

  private int getEntryCount() {
    return firstPortsBySocket.size() + masksBySession.size();
  }
}
