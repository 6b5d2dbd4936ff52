package io.waveline.server.views;

import io.waveline.common.ContentHash;
import io.waveline.detector.topology.CableEnds;
import io.waveline.server.views.FabricViews.LinkView;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The most recently used links of events, so that a repeated request decodes no topology. */
final class PastLinkCache {
  private static final int MAX_ENTRY_COUNT = 16_384;

  record Key(ContentHash topologyHash, String linkId) {}

  record PastLink(CableEnds ends, LinkView view) {}

  /** {@code link} is null if the topology lacks the id. */
  record Entry(@Nullable PastLink link) {}

  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  synchronized @Nullable Entry findEntry(Key key) {
    return entries.get(key);
  }

  synchronized void putEntry(Key key, Entry entry) {
    entries.put(key, entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
  }
}
