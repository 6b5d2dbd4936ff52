package io.waveline.fabric.routes;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** An ordered list of egress ifindexes, shared between routes, with its hash computed once. */
public final class NextHops {
  public static final NextHops WITHDRAWN = new NextHops(new int[0]);

  /** A reserved list for a route that is not known, whose flows are untraceable. */
  public static final NextHops UNKNOWN = new NextHops(new int[] {-1, 0, -2, -1});

  public final int[] ifindexes;
  public final long contentHash;

  NextHops(int[] ifindexes) {
    this.ifindexes = ifindexes;
    this.contentHash = Hashing.xxh3_64().hashToLong(ifindexes, (data, sink) -> sink.putInts(data));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NextHops nextHops && Arrays.equals(ifindexes, nextHops.ifindexes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(contentHash);
  }
}
