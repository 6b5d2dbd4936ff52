package io.waveline.fabric.hashfitting;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.LinuxMultipath;
import io.waveline.fabric.hashing.GroupModel;
import io.waveline.fabric.hashing.KeyOrder;
import io.waveline.fabric.hashing.LinearHash;
import io.waveline.fabric.hashing.SlotSelector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The switches here hash serialized keys with the JDK's checksums or with bitwise loops. */
final class HashFitterTest {
  private static final int LABEL_COUNT = 256;
  private static final long CATALOG_UNITS = 300_000_000;
  private static final int TEST_COUNT = 2000;

  private final Random random = new Random(1);
  private boolean isIpv4 = true;
  private double wrongShare;

  private record Outcome(double correctShare, double wrongShare) {}

  /** {@code ranks} is the member table, and {@code slots} selects from it. */
  private record Group(int[] weights, int[] ranks, ToIntFunction<HashInput> slots) {
    int selectRank(HashInput input) {
      return ranks[slots.applyAsInt(input)];
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 12, 15, 16, 47, 64})
  void learnsRemainders(int memberCount) {
    assertLearned(
        createGroup(memberCount, input -> (int) (computeCrc32(input, 0x9e3779b9) % memberCount)),
        0.99);
    assertLearned(
        createGroup(
            memberCount, input -> (computeCrc16(0x1021, serializeKey(input)) >> 3) % memberCount),
        0.99);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6, 7, 24})
  void learnsThresholds(int memberCount) {
    assertLearned(
        createGroup(memberCount, input -> (int) ((computeCrc32(input, 77) * memberCount) >>> 32)),
        0.98);
    assertLearned(
        createGroup(
            memberCount,
            input -> ((computeCrc16(0x8005, serializeKey(input)) & 0xff) * memberCount) >>> 8),
        0.98);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void learnsSymmetricKeysIngressPortsAndIpv6(int memberCount) {
    for (boolean version : new boolean[] {true, false}) {
      isIpv4 = version;
      for (KeyOrder order : KeyOrder.values()) {
        assertLearned(
            createGroup(
                memberCount,
                input -> computeCrc16(0x8005, serializeKey(order.sortFields(input))) % memberCount),
            1);
      }
      assertLearned(
          createGroup(
              memberCount,
              input -> (int) (computeCrc32(input, input.ingressIfindex()) % memberCount)),
          1);
    }
  }

  @Test
  void learnsAnUnlistedPolynomialAndAnInternalPortNumber() {
    assertLearned(
        createGroup(8, input -> computeCrc16(0x5935, serializeKey(input)) >> 5 & 7), 0.98);
    int[] portHashes = random.ints(100, 0, 4).toArray();
    assertLearned(
        createGroup(
            4,
            input ->
                (computeCrc16(0x1021, serializeKey(input)) & 3)
                    ^ portHashes[input.ingressIfindex()]),
        0.98);
  }

  @Test
  void predictsNothingOutsideTheSpanOfAPartialFunction() {
    GroupModel model =
        searchModel(createGroup(4, input -> computeCrc16(0x5935, serializeKey(input)) & 3))
            .orElseThrow();
    HashInput input = createInput();
    HashInput remote =
        new HashInput(
            0, input.sourceLow(), 0, input.destinationLow() ^ (1 << 23), input.ports(), 6, 1);

    assertThat(model.predictRank(input)).isNotEqualTo(GroupModel.UNKNOWN);
    assertThat(model.predictRank(remote)).isEqualTo(GroupModel.UNKNOWN);
  }

  @Test
  void learnsWeights() {
    assertLearned(
        new Group(
            new int[] {2, 0, 1, 1, 1},
            new int[] {3, 0, 4, 0, 2},
            input -> (int) (computeCrc32(input, 5) % 5)),
        1);
    assertLearned(
        new Group(
            new int[] {3, 0, 0, 1},
            new int[] {0, 3, 0, 0},
            input -> computeCrc16(0x5935, serializeKey(input)) & 3),
        0.9);
    assertLearned(
        new Group(
            new int[] {2, 0, 3, 0, 0},
            new int[] {2, 2, 2, 0, 0},
            input -> (int) ((computeCrc32(input, 5) * 5) >>> 32)),
        0.98);
  }

  @Test
  void learnsWeightsAboveOneAndAMemberThatIsDownFromAnotherGroup() {
    ToIntFunction<HashInput> hash = input -> (int) (computeCrc32(input, 5) >> 9) & 0xffff;
    SlotSelector sibling =
        searchModel(createGroup(4, input -> hash.applyAsInt(input) % 4)).orElseThrow().selector();
    Group weighted =
        new Group(
            new int[] {3, 0, 0, 4, 0, 0, 0},
            new int[] {3, 0, 3, 3, 0, 0, 3},
            input -> hash.applyAsInt(input) % 7);
    Group reduced =
        new Group(new int[] {1, 1, 1, 1}, new int[] {3, 0, 2}, input -> hash.applyAsInt(input) % 3);

    assertThat(
            testModel(
                createFitter(weighted, LABEL_COUNT).searchSeeds(sibling).orElseThrow(), weighted))
        .isEqualTo(new Outcome(1, 0));
    assertThat(
            testModel(
                createFitter(reduced, 64)
                    .fitUsedMembers(List.of(), List.of((LinearHash) sibling.function()))
                    .orElseThrow(),
                reduced))
        .isEqualTo(new Outcome(1, 0));
  }

  @Test
  void fillsABucketTableAndFollowsReassignedBuckets() {
    int[] buckets = IntStream.range(0, 256).map(bucket -> bucket % 3).toArray();
    Group group =
        new Group(
            new int[] {1, 1, 1},
            IntArrays.shuffle(buckets, random),
            input -> (int) computeCrc32(input, 9) >> 16 & 0xff);
    GroupModel model = updateTable(searchModel(group).orElseThrow(), group);
    assertThat(testModel(model, group)).isEqualTo(new Outcome(1, 0));

    buckets[7] = (buckets[7] + 1) % 3;
    assertThat(testModel(model, group).wrongShare).isPositive();
    assertThat(testModel(updateTable(model, group), group)).isEqualTo(new Outcome(1, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void toleratesWrongLabels(int memberCount) {
    LinearHash function =
        (LinearHash)
            searchModel(createGroup(4, input -> (int) (computeCrc32(input, 1) % 4)))
                .orElseThrow()
                .selector()
                .function();
    wrongShare = 0.02;
    Group group =
        createGroup(memberCount, input -> (int) (computeCrc32(input, 4711) % memberCount));

    GroupModel model =
        createFitter(group, LABEL_COUNT).fitKnownHashes(List.of(), List.of(function)).orElseThrow();

    assertThat(testModel(model, group)).isEqualTo(new Outcome(1, 0));
    assertLearned(createGroup(4, input -> computeCrc16(0x5935, serializeKey(input)) & 3), 0.98);
  }

  @Test
  void findsSmallAndStatedSeedsOfNonLinearHashes() {
    assertLearned(
        createGroup(
            6, input -> Ecmp.selectMember(Ecmp.computeHash(EcmpHash.MURMUR3, 4711, input), 6)),
        1);
    assertLearned(
        createGroup(
            3,
            input ->
                LinuxMultipath.selectMember(
                    Ecmp.computeHash(EcmpHash.LINUX_POLICY3, 12, input), 3)),
        1);
    Group group = createGroup(4, input -> Ecmp.computeHash(EcmpHash.MURMUR3, -5, input) & 3);
    assertThat(createFitter(group, LABEL_COUNT).searchHashes(0, new int[] {-5})).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void findsNoModelOfASecretHash(int memberCount) {
    assertThat(
            searchModel(
                createGroup(
                    memberCount,
                    input ->
                        Ecmp.selectMember(
                            Ecmp.computeHash(EcmpHash.MURMUR3, 0x7654_3210, input), memberCount))))
        .isEmpty();
  }

  private void assertLearned(Group group, double minCorrectShare) {
    assertThat(testModel(searchModel(group).orElseThrow(), group).correctShare)
        .isGreaterThanOrEqualTo(minCorrectShare);
  }

  private Optional<GroupModel> searchModel(Group group) {
    return createFitter(group, Math.max(LABEL_COUNT, 8 * group.weights.length))
        .searchHashes(CATALOG_UNITS, new int[0]);
  }

  private GroupModel updateTable(GroupModel initial, Group group) {
    GroupModel model = initial;
    List<Label> misses = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      for (Label label : createLabels(group, LABEL_COUNT)) {
        if (model.predictRank(label.input()) != label.rank()) {
          misses.add(label);
        }
      }
      model = MemberTables.updateTable(model, misses, group.weights);
    }
    return model;
  }

  private HashFitter createFitter(Group group, int labelCount) {
    return new HashFitter(
        new TrainingSet(createLabels(group, labelCount), group.weights), new WorkMeter());
  }

  private List<Label> createLabels(Group group, int count) {
    return Stream.generate(this::createInput)
        .limit(count)
        .map(
            input ->
                new Label(
                    input,
                    random.nextDouble() < wrongShare
                        ? (group.selectRank(input) + 1) % group.weights.length
                        : group.selectRank(input)))
        .toList();
  }

  private Outcome testModel(GroupModel model, Group group) {
    double correctCount = 0;
    double wrongCount = 0;
    for (int index = 0; index < TEST_COUNT; index++) {
      HashInput input = createInput();
      int rank = model.predictRank(input);
      if (rank == group.selectRank(input)) {
        correctCount++;
      } else if (rank != GroupModel.UNKNOWN) {
        wrongCount++;
      }
    }
    return new Outcome(correctCount / TEST_COUNT, wrongCount / TEST_COUNT);
  }

  private Group createGroup(int memberCount, ToIntFunction<HashInput> slots) {
    return new Group(
        IntStream.generate(() -> 1).limit(memberCount).toArray(),
        IntArrays.shuffle(IntStream.range(0, memberCount).toArray(), random),
        slots);
  }

  private HashInput createInput() {
    int clientPort = random.nextInt(32_768, 61_000);
    int serverPort = new int[] {443, 3260, 5432, 11_211}[random.nextInt(4)];
    FlowKey key = new FlowKey(createAddress(), createAddress(), clientPort, serverPort, 6);
    return HashInput.of(random.nextBoolean() ? key : key.reverse(), random.nextInt(1, 25));
  }

  private IpAddress createAddress() {
    int host = random.nextInt(500) << 8 | random.nextInt(24);
    return isIpv4
        ? IpAddress.ofIpv4(10 << 24 | host)
        : new IpAddress(0xfd00L << 48 | host >> 8, host & 0xff);
  }

  private static byte[] serializeKey(HashInput input) {
    ByteBuffer key =
        input.isIpv4()
            ? ByteBuffer.allocate(13)
                .putInt((int) input.sourceLow())
                .putInt((int) input.destinationLow())
            : ByteBuffer.allocate(37)
                .putLong(input.sourceHigh())
                .putLong(input.sourceLow())
                .putLong(input.destinationHigh())
                .putLong(input.destinationLow());
    return key.putInt(input.ports()).put((byte) input.protocol()).array();
  }

  private static long computeCrc32(HashInput input, int suffix) {
    CRC32 checksum = new CRC32();
    checksum.update(serializeKey(input));
    checksum.update(ByteBuffer.allocate(4).putInt(suffix).array());
    return checksum.getValue();
  }

  private static int computeCrc16(int polynomial, byte[] key) {
    int register = 0x1d0f;
    for (byte value : key) {
      register ^= (value & 0xff) << 8;
      for (int bit = 0; bit < 8; bit++) {
        register = ((register << 1) ^ ((register & 0x8000) == 0 ? 0 : polynomial)) & 0xffff;
      }
    }
    return register;
  }
}
