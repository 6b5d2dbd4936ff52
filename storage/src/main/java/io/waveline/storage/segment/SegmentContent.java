package io.waveline.storage.segment;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.ContentHash;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A new segment: the concatenation of {@code parts}, which is never materialized.
 *
 * @param hash names the segment, or heads a fragment, and is checked whenever it is read
 * @param checksum the CRC-32C with which holders check what they receive, at a fraction of the cost
 */
public record SegmentContent(List<byte[]> parts, ContentHash hash, int checksum) {

  private static final long MIN_BYTES_PER_MS = 10_000;

  public static SegmentContent of(List<byte[]> parts) {
    return new SegmentContent(parts, computeHash(parts), computeChecksum(parts));
  }

  static ContentHash computeHash(List<byte[]> parts) {
    HashStream128 stream = Hashing.xxh3_128().hashStream();
    parts.forEach(stream::putBytes);
    return finishHash(stream);
  }

  static ContentHash finishHash(HashStream128 stream) {
    HashValue128 hash = stream.get();
    return new ContentHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  static int computeChecksum(List<byte[]> parts) {
    CRC32C checksum = new CRC32C();
    parts.forEach(checksum::update);
    return (int) checksum.getValue();
  }

  /** Returns the time that a copy takes on the slowest usable network and disk. */
  long estimateMaxTransferMs() {
    return getByteCount() / MIN_BYTES_PER_MS;
  }

  long getByteCount() {
    return parts.stream().mapToLong(part -> part.length).sum();
  }
}
