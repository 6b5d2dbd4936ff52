package io.waveline.fabric.routes;

import io.waveline.fabric.PrefixSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Set;

/** Counts the distinct nodes of some prefix sets, which determine their memory and encoded size. */
public final class PrefixNodeCounter {
  private final Set<PrefixSet> nodes = new ObjectOpenHashSet<>();

  public void addSet(PrefixSet prefixes) {
    if (nodes.add(prefixes) && prefixes.size() > 1) {
      addSet(prefixes.getLowerHalf());
      addSet(prefixes.getUpperHalf());
    }
  }

  public long getNodeCount() {
    return nodes.size();
  }

  public long estimateHeapBytes() {
    return PrefixSetCodec.NODE_BYTES * nodes.size();
  }
}
