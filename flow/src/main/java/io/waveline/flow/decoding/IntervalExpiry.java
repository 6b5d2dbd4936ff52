package io.waveline.flow.decoding;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Removes the sampling intervals that an exporter has stopped announcing while it announces others.
 * Options records cannot be withdrawn, so a former narrow scope would override the present one.
 */
final class IntervalExpiry {
  /** Far above the required refresh period, because a refresh can span messages that are lost. */
  private static final long TIMEOUT_US = 3_600_000_000L;

  private static final int MAX_ENTRY_COUNT = 1 << 21;

  /** By session and key: the capture time of the first announcement since that of the key. */
  private final Long2LongOpenHashMap omissionTimesUs = new Long2LongOpenHashMap();

  ExporterOptions removeExpiredIntervals(
      long sessionKey, ExporterOptions options, LongSet announcedKeys, long captureTimeUs) {
    if (announcedKeys.longStream().noneMatch(ExporterOptions::isIntervalKey)) {
      return options;
    }
    if (omissionTimesUs.size() >= MAX_ENTRY_COUNT) {
      omissionTimesUs.clear();
    }
    LongArrayList expiredKeys = new LongArrayList();
    for (long key : options.listIntervalKeys()) {
      long entryKey = sessionKey + HashCommon.murmurHash3(key + 1);
      if (announcedKeys.contains(key)) {
        omissionTimesUs.remove(entryKey);
      } else if (captureTimeUs - omissionTimesUs.getOrDefault(entryKey, captureTimeUs)
          > TIMEOUT_US) {
        omissionTimesUs.remove(entryKey);
        expiredKeys.add(key);
      } else {
        omissionTimesUs.putIfAbsent(entryKey, captureTimeUs);
      }
    }
    return expiredKeys.isEmpty() ? options : options.withoutKeys(expiredKeys);
  }
}
