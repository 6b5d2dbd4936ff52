package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** The immutable result of a session's options records: sampling intervals and the boot time. */
final class ExporterOptions {
  static final ExporterOptions EMPTY =
      new ExporterOptions(new Long2LongOpenHashMap(), LongSet.of());

  // A key is one of these kinds plus, where it has a scope, a 32-bit identifier.
  static final long DOMAIN_INTERVAL = 0;
  static final long SAMPLER_INTERVAL = 1L << 32;
  static final long INTERFACE_INTERVAL = 2L << 32;
  static final long BOOT_TIME_MS = 3L << 32;
  static final long TEMPLATE_INTERVAL = 4L << 32;

  /** The identifier is a domain, and a template id or 0 lies above the kind. */
  private static final long OTHER_DOMAIN_INTERVAL = 5L << 32;

  /** Added to a shared key, for the domain that announced its value. */
  private static final long ANNOUNCER = 8L << 32;

  /** The announcer of a value on which domains disagree. */
  private static final long CONFLICT = Long.MAX_VALUE;

  private static final int TEMPLATE_SHIFT = 40;

  private static final int MAX_ENTRIES = 4096;

  final long bootTimeMs;

  /** Whether the interval can differ between the records of one set. */
  final boolean hasRecordScopes;

  private final Long2LongOpenHashMap values;
  final int domainInterval;
  private final boolean hasInterfaceIntervals;
  private final boolean hasSetScopes;

  /** The interval of every sampler if they all agree, for records that name no sampler. */
  private final int commonSamplerInterval;

  /** The keys whose values an earlier process saved, and that have not been announced since. */
  private final LongSet restoredKeys;

  private ExporterOptions(Long2LongOpenHashMap values, LongSet restoredKeys) {
    this.values = values;
    this.restoredKeys =
        LongOpenHashSet.toSet(restoredKeys.longStream().filter(values::containsKey));
    bootTimeMs = values.get(BOOT_TIME_MS);
    domainInterval = (int) values.get(DOMAIN_INTERVAL);
    hasInterfaceIntervals = values.keySet().longStream().anyMatch(key -> key >>> 32 == 2);
    long[] samplerIntervals =
        values
            .keySet()
            .longStream()
            .filter(key -> key >>> 32 == 1)
            .map(values)
            .distinct()
            .toArray();
    commonSamplerInterval = samplerIntervals.length == 1 ? (int) samplerIntervals[0] : 0;
    hasRecordScopes = hasInterfaceIntervals || samplerIntervals.length > 0;
    hasSetScopes =
        values
            .keySet()
            .longStream()
            .anyMatch(key -> (key & (ANNOUNCER | TEMPLATE_INTERVAL)) == TEMPLATE_INTERVAL);
  }

  /** Returns the key under which a value of {@code key} applies to {@code domain} alone. */
  static long restrictToDomain(long key, long domain) {
    long kind = key & -1L << 32;
    return kind == DOMAIN_INTERVAL || kind == TEMPLATE_INTERVAL
        ? (key - kind) << TEMPLATE_SHIFT | OTHER_DOMAIN_INTERVAL | domain
        : key;
  }

  /**
   * Returns the interval with the narrowest scope that contains a flow record, or 0.
   *
   * @param samplerId negative if the record has none
   * @param egressIfindex 0 unless the record was metered at egress
   */
  int getInterval(
      long samplerId, int egressIfindex, int ingressIfindex, int templateId, long domain) {
    int interval = samplerId < 0 ? 0 : (int) values.get(SAMPLER_INTERVAL | samplerId);
    if (interval == 0 && hasInterfaceIntervals) {
      interval =
          getFirstValue(
              INTERFACE_INTERVAL | Integer.toUnsignedLong(egressIfindex),
              INTERFACE_INTERVAL | Integer.toUnsignedLong(ingressIfindex));
    }
    if (interval == 0 && hasSetScopes) {
      long templateKey = TEMPLATE_INTERVAL | templateId;
      interval = getFirstValue(templateKey, restrictToDomain(templateKey, domain));
      interval =
          interval != 0 ? interval : (int) values.get(restrictToDomain(DOMAIN_INTERVAL, domain));
    }
    if (interval == 0) {
      interval = domainInterval == 0 && samplerId < 0 ? commonSamplerInterval : domainInterval;
    }
    return interval;
  }

  private int getFirstValue(long key, long alternativeKey) {
    int value = (int) values.get(key);
    return value != 0 ? value : (int) values.get(alternativeKey);
  }

  /** Returns these options with {@code updates} applied; this instance if they change nothing. */
  ExporterOptions withUpdates(Long2LongOpenHashMap updates) {
    if (containsAll(updates) && Collections.disjoint(restoredKeys, updates.keySet())) {
      return this;
    }
    Long2LongOpenHashMap merged = values.clone();
    merged.putAll(updates);
    return new ExporterOptions(
        merged.size() > MAX_ENTRIES ? updates.clone() : merged,
        LongOpenHashSet.toSet(restoredKeys.longStream().filter(key -> !updates.containsKey(key))));
  }

  /** Returns whether the exporter may have changed a value while no process was receiving. */
  boolean hasRestoredValues(boolean includesBootTime) {
    return restoredKeys.size() > (!includesBootTime && restoredKeys.contains(BOOT_TIME_MS) ? 1 : 0);
  }

  /**
   * Applies the updates of {@code domain} to the options that an exporter's domains share. A value
   * on which two domains disagree becomes unknown.
   */
  ExporterOptions withSharedUpdates(Long2LongOpenHashMap updates, long domain) {
    Long2LongOpenHashMap resolved = new Long2LongOpenHashMap();
    for (long key : updates.keySet()) {
      long announcer = values.getOrDefault(key | ANNOUNCER, domain);
      boolean isAgreed = announcer == domain || values.get(key) == updates.get(key);
      resolved.put(key, isAgreed ? updates.get(key) : 0);
      resolved.put(key | ANNOUNCER, isAgreed ? announcer : CONFLICT);
    }
    return withUpdates(resolved);
  }

  static boolean isIntervalKey(long key) {
    return key != BOOT_TIME_MS && (key & ANNOUNCER) == 0;
  }

  boolean hasConflict(long key) {
    return values.get(key | ANNOUNCER) == CONFLICT;
  }

  long[] listIntervalKeys() {
    return values.keySet().longStream().filter(ExporterOptions::isIntervalKey).toArray();
  }

  ExporterOptions withoutKeys(LongList keys) {
    Long2LongOpenHashMap remaining = values.clone();
    for (long key : keys) {
      remaining.remove(key);
      remaining.remove(key | ANNOUNCER);
    }
    return new ExporterOptions(remaining, restoredKeys);
  }

  /** Returns true if a value of {@code earlier} is different here. */
  boolean overrides(ExporterOptions earlier) {
    return !containsAll(earlier.values);
  }

  private boolean containsAll(Long2LongOpenHashMap entries) {
    return values.long2LongEntrySet().containsAll(entries.long2LongEntrySet());
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(values.size());
    for (long key : values.keySet().longStream().sorted().toArray()) {
      writer.writeVarLong(key).writeVarLong(values.get(key));
    }
  }

  static ExporterOptions readFrom(BinaryReader reader) {
    Long2LongOpenHashMap values = new Long2LongOpenHashMap();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      values.put(reader.readVarLong(), reader.readVarLong());
    }
    return new ExporterOptions(values, values.keySet());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ExporterOptions options
        && values.equals(options.values)
        && restoredKeys.equals(options.restoredKeys);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }
}
