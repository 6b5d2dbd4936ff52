package io.waveline.fabric.forwarding;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/** Hashes one device's routes over a span. Verdict digests cover the result. */
final class RouteDigest {
  /**
   * A table up to this size is hashed row by row, so aggregated tables have the digests of earlier
   * releases. For larger ones the cost follows the groups and changes, and not the prefixes.
   */
  private static final int MAX_ROW_WISE_PREFIX_COUNT = 256;

  private long sum;

  private RouteDigest() {}

  /** {@code changes} are those of the span, and lead to {@code finalTable}. */
  static long computeDigest(PrefixMap<NextHops> finalTable, List<RouteChange> changes) {
    if (finalTable.getPrefixes().size() <= MAX_ROW_WISE_PREFIX_COUNT
        && changes.stream()
            .allMatch(change -> change.prefixes().size() <= MAX_ROW_WISE_PREFIX_COUNT)) {
      return hashRows(RouteRow.listRows(RouteChange.revertChanges(finalTable, changes), changes));
    }
    RouteDigest digest = new RouteDigest();
    finalTable.forEachGroup(
        (nextHops, prefixes) ->
            digest.addTerm(prefixes.getContentHash(), Long.MAX_VALUE, nextHops));
    for (RouteChange change : changes) {
      // The final table and the next hops that each change replaced determine all other versions.
      digest.addTerm(change.prefixes().getContentHash(), change.timeMs(), change.previousHops());
    }
    return digest.sum;
  }

  private void addTerm(long prefixesHash, long untilMs, NextHops nextHops) {
    sum +=
        HashCommon.murmurHash3(
            HashCommon.murmurHash3(prefixesHash + untilMs) ^ nextHops.contentHash);
  }

  private static long hashRows(List<RouteRow> rows) {
    HashStream64 stream = Hashing.xxh3_64().hashStream();
    for (RouteRow row : rows) {
      Prefix prefix = row.prefix();
      stream.putLong(prefix.address().high()).putLong(prefix.address().low());
      stream.putInt(prefix.length()).putLong(row.timeMs()).putLong(row.nextHops().contentHash);
    }
    return stream.getAsLong();
  }
}
