package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * The immutable result of a session's options records: sampling intervals and the boot time.
 * Options cannot be withdrawn, so an interval expires unless it is announced again. It is then
 * negated.
 */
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

  /** Added to a shared key while domains disagree on its value. It expires like an interval. */
  private static final long CONFLICT = 16L << 32;

  /** Added to a key that expires, for the capture time of its announcement in Unix minutes. */
  private static final long ANNOUNCEMENT_MINUTE = 32L << 32;

  private static final long MINUTE_US = 60_000_000;

  /** Far above the required refresh period, because a refresh can span messages that are lost. */
  private static final long TIMEOUT_MINUTES = 60;

  /** After this time without an announcement, the exporter is taken to state no interval. */
  private static final long RETENTION_MINUTES = 24 * 60;

  private static final int TEMPLATE_SHIFT = 40;

  private static final int MAX_ENTRIES = 8192;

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

  /** The last minute in which {@link #expireValues} changes nothing. */
  private final long validUntilMinute;

  private ExporterOptions(Long2LongOpenHashMap values, LongSet restoredKeys) {
    this.values = values;
    this.restoredKeys =
        LongOpenHashSet.toSet(restoredKeys.longStream().filter(this::hasValidValue));
    bootTimeMs = values.get(BOOT_TIME_MS);
    domainInterval = getValue(DOMAIN_INTERVAL);
    validUntilMinute =
        Arrays.stream(listExpiringKeys()).map(this::getLastMinute).min().orElse(Long.MAX_VALUE);
    hasInterfaceIntervals = values.keySet().longStream().anyMatch(key -> key >>> 32 == 2);
    long[] samplerIntervals =
        values
            .keySet()
            .longStream()
            .filter(key -> key >>> 32 == 1)
            .map(this::getValue)
            .distinct()
            .toArray();
    long[] validIntervals =
        Arrays.stream(samplerIntervals).filter(interval -> interval > 0).toArray();
    long[] candidates = validIntervals.length > 0 ? validIntervals : samplerIntervals;
    commonSamplerInterval =
        candidates.length > 1
            ? SamplingFields.UNKNOWN_INTERVAL
            : (int) Arrays.stream(candidates).sum();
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
   * Returns the interval with the narrowest scope that contains a flow record, or 0. It is negative
   * if only an expired one or {@link SamplingFields#UNKNOWN_INTERVAL} applies.
   *
   * @param samplerId negative if the record has none
   * @param egressIfindex 0 unless the record was metered at egress
   */
  int getInterval(
      long samplerId, int egressIfindex, int ingressIfindex, int templateId, long domain) {
    int interval = samplerId < 0 ? 0 : getValue(SAMPLER_INTERVAL | samplerId);
    if (interval <= 0 && hasInterfaceIntervals) {
      interval = widenScope(interval, INTERFACE_INTERVAL | Integer.toUnsignedLong(egressIfindex));
      interval = widenScope(interval, INTERFACE_INTERVAL | Integer.toUnsignedLong(ingressIfindex));
    }
    if (interval <= 0 && hasSetScopes) {
      interval = widenScope(interval, TEMPLATE_INTERVAL | templateId);
      interval = widenScope(interval, restrictToDomain(TEMPLATE_INTERVAL | templateId, domain));
      interval = widenScope(interval, restrictToDomain(DOMAIN_INTERVAL, domain));
    }
    interval = selectInterval(interval, domainInterval);
    return samplerId < 0 ? selectInterval(interval, commonSamplerInterval) : interval;
  }

  boolean hasInterfaceInterval(int ifindex) {
    return getValue(INTERFACE_INTERVAL | Integer.toUnsignedLong(ifindex)) != 0;
  }

  /** Prefers a valid interval to a negative one, that to none, and otherwise the narrower scope. */
  static int selectInterval(int narrower, int wider) {
    return narrower == 0 || (narrower < 0 && wider > 0) ? wider : narrower;
  }

  private int widenScope(int interval, long widerKey) {
    return interval > 0 ? interval : selectInterval(interval, getValue(widerKey));
  }

  private int getValue(long key) {
    int value = (int) values.get(key);
    return value != 0 && values.containsKey(key | CONFLICT)
        ? SamplingFields.UNKNOWN_INTERVAL
        : value;
  }

  /** Returns these options with {@code updates} applied; this instance if they change nothing. */
  ExporterOptions withUpdates(Long2LongOpenHashMap updates, long captureTimeUs) {
    Long2LongOpenHashMap entries = new Long2LongOpenHashMap();
    for (long key : updates.keySet()) {
      // An exporter can state its algorithm and its parameters in separate records.
      if (updates.get(key) != SamplingFields.UNKNOWN_INTERVAL || values.get(key) <= 0) {
        entries.put(key, updates.get(key));
        if (isExpiringKey(key)) {
          entries.put(key | ANNOUNCEMENT_MINUTE, captureTimeUs / MINUTE_US);
        }
      }
    }
    if (containsAll(entries) && Collections.disjoint(restoredKeys, entries.keySet())) {
      return this;
    }
    Long2LongOpenHashMap merged = values.clone();
    merged.putAll(entries);
    return new ExporterOptions(
        merged.size() > MAX_ENTRIES ? entries : merged,
        LongOpenHashSet.toSet(restoredKeys.longStream().filter(key -> !entries.containsKey(key))));
  }

  /** Returns whether the exporter may have changed a value while no process was receiving. */
  boolean hasRestoredValues(boolean includesBootTime) {
    return restoredKeys.size() > (!includesBootTime && restoredKeys.contains(BOOT_TIME_MS) ? 1 : 0);
  }

  /**
   * Applies the updates of {@code domain} to the options that an exporter's domains share. A value
   * on which two domains disagree becomes unknown.
   */
  ExporterOptions withSharedUpdates(Long2LongOpenHashMap updates, long domain, long captureTimeUs) {
    Long2LongOpenHashMap resolved = updates.clone();
    for (long key : updates.keySet()) {
      long announcer = values.getOrDefault(key | ANNOUNCER, domain);
      boolean isChanged = Math.abs(values.get(key)) != Math.abs(updates.get(key));
      resolved.put(key | ANNOUNCER, isChanged ? domain : announcer);
      if (isChanged && announcer != domain) {
        resolved.put(key | CONFLICT, 1);
      }
    }
    return withUpdates(resolved, captureTimeUs);
  }

  /** Returns whether {@link #expireValues} would change anything. */
  boolean hasExpiredValues(long captureTimeUs, boolean hasExporterRestarted) {
    return captureTimeUs / MINUTE_US > validUntilMinute
        || (hasExporterRestarted && !restoredKeys.isEmpty());
  }

  /** If {@code hasExporterRestarted}, the values that an earlier process saved expire too. */
  ExporterOptions expireValues(long captureTimeUs, boolean hasExporterRestarted) {
    long minute = captureTimeUs / MINUTE_US;
    Long2LongOpenHashMap remaining = values.clone();
    for (long key : listExpiringKeys()) {
      // Earlier releases saved no times.
      remaining.putIfAbsent(key | ANNOUNCEMENT_MINUTE, minute);
      long ageMinutes = minute - remaining.get(key | ANNOUNCEMENT_MINUTE);
      if (ageMinutes > ((key & CONFLICT) == 0 ? RETENTION_MINUTES : TIMEOUT_MINUTES)) {
        remaining.remove(key);
        remaining.remove(key | ANNOUNCER);
        remaining.remove(key | ANNOUNCEMENT_MINUTE);
      } else if (ageMinutes > TIMEOUT_MINUTES
          || (hasExporterRestarted && restoredKeys.contains(key))) {
        remaining.put(key, -Math.abs(values.get(key)));
      }
    }
    if (hasExporterRestarted && restoredKeys.contains(BOOT_TIME_MS)) {
      remaining.remove(BOOT_TIME_MS);
    }
    return new ExporterOptions(remaining, restoredKeys);
  }

  private static boolean isExpiringKey(long key) {
    return key != BOOT_TIME_MS && (key & (ANNOUNCER | ANNOUNCEMENT_MINUTE)) == 0;
  }

  private long[] listExpiringKeys() {
    return values.keySet().longStream().filter(ExporterOptions::isExpiringKey).toArray();
  }

  private long getLastMinute(long key) {
    return values.get(key | ANNOUNCEMENT_MINUTE)
        + (values.get(key) > 0 ? TIMEOUT_MINUTES : RETENTION_MINUTES);
  }

  /** Returns true if a valid value of {@code earlier} is different here. */
  boolean overrides(ExporterOptions earlier) {
    return earlier
        .values
        .keySet()
        .longStream()
        .anyMatch(key -> earlier.hasValidValue(key) && values.get(key) != earlier.values.get(key));
  }

  private boolean hasValidValue(long key) {
    return (key & (ANNOUNCER | CONFLICT | ANNOUNCEMENT_MINUTE)) == 0 && values.get(key) > 0;
  }

  private boolean containsAll(Long2LongOpenHashMap entries) {
    return values.long2LongEntrySet().containsAll(entries.long2LongEntrySet());
  }

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeVarLong(values.size());
    for (long key : values.keySet().longStream().sorted().toArray()) {
      writer.writeVarLong(key).writeVarLong(values.get(key));
    }
    return writer.toByteArray();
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
