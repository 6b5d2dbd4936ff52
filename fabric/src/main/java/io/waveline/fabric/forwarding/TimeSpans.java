package io.waveline.fabric.forwarding;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Disjoint half-open spans of time, of which the last may have no end yet. Immutable. */
final class TimeSpans {
  static final TimeSpans EMPTY = new TimeSpans(new long[0]);

  /** Alternating starts and ends, strictly ascending. */
  private final long[] boundsMs;

  private TimeSpans(long[] boundsMs) {
    this.boundsMs = boundsMs;
  }

  static TimeSpans readFrom(BinaryReader reader) {
    return of(reader.readList(BinaryReader::readLong).stream().mapToLong(Long::longValue));
  }

  private static TimeSpans of(LongStream boundsMs) {
    long[] array = boundsMs.toArray();
    return array.length == 0 ? EMPTY : new TimeSpans(array);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(streamBounds().boxed().toList(), (timeMs, _) -> writer.writeLong(timeMs));
  }

  boolean isEmpty() {
    return boundsMs.length == 0;
  }

  boolean contains(long timeMs) {
    return SortedArrays.countAtMost(boundsMs, timeMs) % 2 == 1;
  }

  /** Returns the first start or end after {@code timeMs}, or {@link Long#MAX_VALUE}. */
  long findNextBoundMs(long timeMs) {
    int index = SortedArrays.countAtMost(boundsMs, timeMs);
    return index < boundsMs.length ? boundsMs[index] : Long.MAX_VALUE;
  }

  LongStream streamBounds() {
    return Arrays.stream(boundsMs);
  }

  /** Returns the least long without spans, and the greatest if the last one has no end. */
  long getEndMs() {
    if (isEmpty()) {
      return Long.MIN_VALUE;
    }
    return boundsMs.length % 2 == 1 ? Long.MAX_VALUE : boundsMs[boundsMs.length - 1];
  }

  /** Returns these spans before {@code timeMs}, and from then on all times or none. */
  TimeSpans setFrom(long timeMs, boolean isContained) {
    int earlierCount = timeMs > Long.MIN_VALUE ? SortedArrays.countAtMost(boundsMs, timeMs - 1) : 0;
    boolean addsBound = (earlierCount % 2 == 1) != isContained;
    long[] bounds = Arrays.copyOf(boundsMs, earlierCount + (addsBound ? 1 : 0));
    if (addsBound) {
      bounds[earlierCount] = timeMs;
    }
    return bounds.length == 0 ? EMPTY : new TimeSpans(bounds);
  }

  /** Returns these spans before {@code timeMs}, and from then on those of {@code other}. */
  TimeSpans replaceFrom(long timeMs, TimeSpans other) {
    return of(
        LongStream.concat(
            setFrom(timeMs, other.contains(timeMs)).streamBounds(),
            other.streamBounds().filter(boundMs -> boundMs > timeMs)));
  }

  /** Moves the bounds after {@code maxTimeMs} to that time. */
  TimeSpans limitTimes(long maxTimeMs) {
    return setFrom(maxTimeMs, contains(Long.MAX_VALUE));
  }

  /** The result depends only on the times within the bounds. */
  TimeSpans slice(long fromMs, long toMs) {
    if (isEmpty()) {
      return this;
    }
    int end = SortedArrays.countAtMost(boundsMs, toMs);
    int passedCount = SortedArrays.countAtMost(boundsMs, fromMs);
    long[] bounds = Arrays.copyOfRange(boundsMs, passedCount & ~1, Math.max(end, passedCount));
    if (passedCount % 2 == 1) {
      bounds[0] = RouteRow.INITIAL_TIME_MS;
    }
    return bounds.length == 0 ? EMPTY : new TimeSpans(bounds);
  }

  TimeSpans union(TimeSpans other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    LongStream.Builder bounds = LongStream.builder();
    boolean isInside = false;
    for (long timeMs : LongStream.concat(streamBounds(), other.streamBounds()).sorted().toArray()) {
      if (isInside != (contains(timeMs) || other.contains(timeMs))) {
        isInside = !isInside;
        bounds.add(timeMs);
      }
    }
    return of(bounds.build());
  }

  /** Returns {@code digest} itself if there are no spans. */
  long mixIntoDigest(long digest) {
    return isEmpty()
        ? digest
        : Hashing.xxh3_64().hashStream().putLong(digest).putLongs(boundsMs).getAsLong();
  }
}
