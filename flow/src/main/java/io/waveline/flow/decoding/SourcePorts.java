package io.waveline.flow.decoding;

import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The NetFlow v9 streams, which are identified by address and source id on any source port. */
final class SourcePorts {
  private static final int MAX_STREAM_COUNT = 1 << 19;

  private final Long2ObjectOpenHashMap<Netflow9Stream> streams = new Long2ObjectOpenHashMap<>();

  static long computeKey(Datagram datagram, long domain) {
    return SessionTable.computeKey(datagram, ExportProtocol.NETFLOW9, domain, 0);
  }

  /** Returns the stream of a message, which begins with that message if it is new. */
  Netflow9Stream findStream(Datagram datagram, long domain, int sequence) {
    long streamKey = computeKey(datagram, domain);
    Netflow9Stream stream = streams.get(streamKey);
    if (stream == null) {
      if (streams.size() == MAX_STREAM_COUNT) {
        streams.clear();
      }
      stream = new Netflow9Stream(datagram.sourcePort, sequence);
      streams.put(streamKey, stream);
    }
    return stream;
  }
}
