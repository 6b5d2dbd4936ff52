package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.BinaryReader;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.routes.PrefixSetCodec;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrefixSetTest {
  @Test
  void operationsMatchThoseOfSortedSets() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Prefix> universe = Stream.generate(() -> createPrefix(random)).limit(60).toList();
      List<Prefix> left = selectPrefixes(universe, random);
      List<Prefix> right = selectPrefixes(universe, random);
      Set<Prefix> union = new TreeSet<>(left);
      union.addAll(right);
      Set<Prefix> difference = new TreeSet<>(left);
      difference.removeAll(right);
      Set<Prefix> intersection = new TreeSet<>(left);
      intersection.retainAll(right);

      assertSet(PrefixSet.of(left).unite(PrefixSet.of(right)), union, universe);
      assertSet(PrefixSet.of(left).subtract(PrefixSet.of(right)), difference, universe);
      assertSet(PrefixSet.of(left).intersect(PrefixSet.of(right)), intersection, universe);
    }
  }

  @Test
  void aBatchEncodesWhatItsTablesShareOnce() {
    List<Prefix> racks =
        IntStream.range(0, 2000)
            .mapToObj(rack -> new Prefix(IpAddress.ofIpv4(10 << 24 | rack << 8), 24))
            .toList();
    PrefixSet allRacks = PrefixSet.of(racks);
    List<RouteUpdate> tables = new ArrayList<>();
    for (Prefix rack : racks) {
      tables.add(
          new RouteUpdate(
              5, "tor" + rack, allRacks.subtract(PrefixSet.of(rack)), new int[] {1, 2}));
    }

    byte[] encoded = RouteBatch.of(tables, 5).encode();

    assertThat(RouteBatch.decode(encoded).getUpdates()).isEqualTo(tables);
    assertThat(RouteBatch.decode(encoded).countRoutes()).isEqualTo(2000 * 1999);
    assertThat(encoded.length).isLessThan(40 * tables.size());
  }

  @Test
  void anExpandedBatchHasTheReleasedVersion() {
    PrefixSet prefixes = PrefixSet.of(List.of(Prefix.parse("10.0.0.0/8"), Prefix.parse("::/0")));
    RouteUpdate update = new RouteUpdate(7, "tor0", prefixes, new int[] {1}, 6);

    byte[] encoded = RouteBatch.of(List.of(update), 7).encodeExpanded();

    assertThat(encoded[0]).isEqualTo((byte) 3);
    assertThat(RouteBatch.decode(encoded).getUpdates())
        .containsExactly(
            new RouteUpdate(7, "tor0", Prefix.parse("10.0.0.0/8"), new int[] {1}, 6),
            new RouteUpdate(7, "tor0", Prefix.parse("::/0"), new int[] {1}, 6));
  }

  @Test
  void invalidEncodingsAreRefused() {
    byte[] endlessBranches = new byte[100_000];
    Arrays.fill(endlessBranches, (byte) 1);
    byte[] missingNode = {2};
    byte[] equalHalves = {1, 0, 0, 0, 0, 2};
    for (byte[] encoded : List.of(endlessBranches, missingNode, equalHalves)) {
      assertThatThrownBy(
              () -> new PrefixSetCodec.Decoder(_ -> {}).readSet(new BinaryReader(encoded)))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageStartingWith("invalid encoded routes");
    }
  }

  private static void assertSet(PrefixSet actual, Set<Prefix> expected, List<Prefix> universe) {
    assertThat(actual.toList()).containsExactlyElementsOf(expected);
    assertThat(actual.equals(PrefixSet.of(expected))).isTrue();
    assertThat(actual.size()).isEqualTo(expected.size());
    assertThat(universe).allMatch(prefix -> actual.contains(prefix) == expected.contains(prefix));
  }

  private static List<Prefix> selectPrefixes(List<Prefix> universe, Random random) {
    double share = Math.pow(random.nextDouble(), 2);
    return universe.stream().filter(_ -> random.nextDouble() < share).toList();
  }

  private static Prefix createPrefix(Random random) {
    return random.nextBoolean()
        ? Prefix.containing(IpAddress.ofIpv4(random.nextInt() & 0x8300_0303), random.nextInt(33))
        : Prefix.containing(
            new IpAddress(random.nextLong() & 0x8000_0000_0000_0003L, random.nextInt(4) - 2),
            random.nextInt(129));
  }
}
