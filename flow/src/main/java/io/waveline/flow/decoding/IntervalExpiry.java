package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Removes the sampling intervals that an exporter has stopped announcing. Options records cannot be
 * withdrawn, so a former interval would override that of a wider scope or of the inventory.
 */
final class IntervalExpiry {
  /** Far above the required refresh period, because a refresh can span messages that are lost. */
  private static final long TIMEOUT_US = 3_600_000_000L;

  /** Applies to an exporter that was not heard, so that its intervals outlast an outage. */
  private static final long LIFETIME_US = 86_400_000_000L;

  /** A longer time between two definitions may be an outage, so it counts as only this long. */
  private static final long MAX_COUNTED_GAP_US = 600_000_000L;

  private static final int MAX_ENTRY_COUNT = 1 << 21;

  /** By session: the capture time of the latest announcement of any interval. */
  private final Long2LongOpenHashMap announcementTimesUs = new Long2LongOpenHashMap();

  /** By session and key: the definitions without the key since its announcement. */
  private final Long2ObjectOpenHashMap<Omission> omissions = new Long2ObjectOpenHashMap<>();

  /** By session and key with a conflict: the value of all announcements since a capture time. */
  private final Long2ObjectOpenHashMap<Agreement> agreements = new Long2ObjectOpenHashMap<>();

  private record Agreement(long interval, long startUs) {}

  private record Omission(long durationUs, long endUs) {
    Omission extendTo(long captureTimeUs) {
      return new Omission(
          durationUs + Math.clamp(captureTimeUs - endUs, 0, MAX_COUNTED_GAP_US), captureTimeUs);
    }
  }

  /** Removes the conflicts of shared options on which all domains agree again. */
  ExporterOptions removeExpiredConflicts(
      long sessionKey, ExporterOptions options, Long2LongOpenHashMap updates, long captureTimeUs) {
    if (agreements.size() >= MAX_ENTRY_COUNT) {
      agreements.clear();
    }
    LongArrayList expiredKeys = new LongArrayList();
    for (long key : updates.keySet().longStream().filter(options::hasConflict).toArray()) {
      long entryKey = computeEntryKey(sessionKey, key);
      Agreement agreement = agreements.get(entryKey);
      if (agreement == null || agreement.interval() != updates.get(key)) {
        agreements.put(entryKey, new Agreement(updates.get(key), captureTimeUs));
      } else if (captureTimeUs - agreement.startUs() > TIMEOUT_US) {
        agreements.remove(entryKey);
        expiredKeys.add(key);
      }
    }
    return expiredKeys.isEmpty() ? options : options.withoutKeys(expiredKeys);
  }

  /** Handles a message with templates or options records, which announces {@code announcedKeys}. */
  ExporterOptions removeExpiredIntervals(
      long sessionKey, ExporterOptions options, LongSet announcedKeys, long captureTimeUs) {
    if (options.equals(ExporterOptions.EMPTY)) {
      return options;
    }
    if (omissions.size() + announcementTimesUs.size() >= MAX_ENTRY_COUNT) {
      omissions.clear();
      announcementTimesUs.clear();
    }
    long ageUs = captureTimeUs - announcementTimesUs.getOrDefault(sessionKey, captureTimeUs);
    if (announcedKeys.longStream().anyMatch(ExporterOptions::isIntervalKey)) {
      announcementTimesUs.put(sessionKey, captureTimeUs);
    }
    LongArrayList expiredKeys = new LongArrayList();
    for (long key : options.listIntervalKeys()) {
      long entryKey = computeEntryKey(sessionKey, key);
      Omission previous = omissions.remove(entryKey);
      if (announcedKeys.contains(key)) {
        continue;
      }
      Omission omission =
          previous == null ? new Omission(0, captureTimeUs) : previous.extendTo(captureTimeUs);
      if (ageUs > LIFETIME_US || omission.durationUs() > TIMEOUT_US) {
        expiredKeys.add(key);
      } else {
        omissions.put(entryKey, omission);
      }
    }
    return expiredKeys.isEmpty() ? options : options.withoutKeys(expiredKeys);
  }

  private static long computeEntryKey(long sessionKey, long key) {
    return sessionKey + HashCommon.murmurHash3(key + 1);
  }
}
