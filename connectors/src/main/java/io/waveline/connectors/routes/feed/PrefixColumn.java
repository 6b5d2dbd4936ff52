package io.waveline.connectors.routes.feed;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.PrefixAssignments;
import io.waveline.fabric.routes.PrefixIndex;
import java.util.Map;
import java.util.function.Supplier;

/** A value of type {@code V} for some prefixes of one switch, in sets that switches share. */
final class PrefixColumn<V> {
  private final PrefixAssignments<V> assignments = new PrefixAssignments<>();
  private final Supplier<PrefixIndex> indexes;
  private final V absentValue;
  private boolean hasHadValue;

  /** {@code absentValue} must never be put. */
  PrefixColumn(Supplier<PrefixIndex> indexes, V absentValue) {
    this.indexes = indexes;
    this.absentValue = absentValue;
  }

  void putValue(Prefix prefix, V value) {
    hasHadValue = true;
    assignments.assignPrefix(indexes.get(), prefix, value);
  }

  void removeValue(Prefix prefix) {
    if (hasHadValue) {
      assignments.assignPrefix(indexes.get(), prefix, absentValue);
    }
  }

  void removeFamily(boolean isIpv4) {
    PrefixSet prefixes = getPrefixes();
    if (prefixes.isEmpty()) {
      return;
    }
    boolean hasIpv4 = prefixes.getFirst().address().isIpv4();
    if (hasIpv4 != prefixes.getLast().address().isIpv4()) {
      assignments.assignSet(
          isIpv4 ? prefixes.getLowerHalf() : prefixes.getUpperHalf(), absentValue);
    } else if (hasIpv4 == isIpv4) {
      assignments.assignSet(prefixes, absentValue);
    }
  }

  /** Returns the prefixes of each value. The map must not be modified. */
  Map<V, PrefixSet> getSets() {
    assignments.removeGroup(absentValue);
    return assignments.getSets();
  }

  PrefixSet getPrefixes() {
    assignments.removeGroup(absentValue);
    return assignments.getAllPrefixes();
  }
}
