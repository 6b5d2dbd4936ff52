package io.waveline.fabric.routes;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/** An ordered list of egress ifindexes, shared between routes, with its hash computed once. */
public final class NextHops {
  public static final NextHops WITHDRAWN = new NextHops(new int[0]);

  /** Starts the list of a route that is not known. Its possible members follow. */
  private static final int[] UNKNOWN_MARKER = {-1, 0, -2, -1};

  public final int[] ifindexes;
  public final long contentHash;

  public NextHops(int[] ifindexes) {
    this.ifindexes = ifindexes;
    this.contentHash = Hashing.xxh3_64().hashToLong(ifindexes, (data, sink) -> sink.putInts(data));
  }

  public static NextHops readFrom(BinaryReader reader) {
    int[] ifindexes =
        new int[RouteColumns.readCount(reader, "next hop count", RouteUpdate.MAX_NEXT_HOPS)];
    Arrays.setAll(ifindexes, _ -> (int) reader.readVarLong());
    return new NextHops(ifindexes);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(ifindexes.length);
    for (int ifindex : ifindexes) {
      writer.writeVarLong(Integer.toUnsignedLong(ifindex));
    }
  }

  /** Returns a route whose flows are ambiguous, and that keeps these members routed. */
  public NextHops toUnknown() {
    return isUnknown() ? this : toUnknownWith(WITHDRAWN);
  }

  /** Returns an unknown route with the members of this one and of {@code other}. */
  public NextHops toUnknownWith(NextHops other) {
    IntStream members =
        IntStream.concat(Arrays.stream(listMembers()), Arrays.stream(other.listMembers()));
    return new NextHops(
        IntStream.concat(Arrays.stream(UNKNOWN_MARKER), members.distinct())
            .limit(RouteUpdate.MAX_NEXT_HOPS)
            .toArray());
  }

  public boolean isUnknown() {
    int length = UNKNOWN_MARKER.length;
    return ifindexes.length >= length
        && Arrays.equals(ifindexes, 0, length, UNKNOWN_MARKER, 0, length);
  }

  /** Returns the next hops, or the possible ones of an unknown route. */
  int[] listMembers() {
    return isUnknown()
        ? Arrays.copyOfRange(ifindexes, UNKNOWN_MARKER.length, ifindexes.length)
        : ifindexes;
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
