package io.waveline.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.consensus.Lease;
import io.waveline.consensus.peer.Channel;
import io.waveline.storage.erasure.ErasureCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DispersalTest {
  @ParameterizedTest
  @CsvSource({"3, 9, 0", "3, 9, 1", "4, 6, 100000", "10, 32, 81921"})
  void decodesFromAnyFragments(int dataCount, int fragmentCount, int length) {
    Random random = new Random(1);
    byte[] content = createContent(length);
    ErasureCode code = new ErasureCode(dataCount, length);
    List<byte[]> fragments =
        code.encodeFragments(content, IntStream.range(0, fragmentCount).toArray());

    for (int trial = 0; trial < 30; trial++) {
      SortedMap<Integer, byte[]> selected = new TreeMap<>();
      random
          .ints(0, fragmentCount)
          .distinct()
          .limit(dataCount)
          .forEach(index -> selected.put(index, fragments.get(index)));
      assertThat(code.decodeFragments(selected)).isEqualTo(content);
    }
  }

  @ParameterizedTest
  @CsvSource({"9, 7", "32, 25", "64, 50"})
  void needsEnoughHoldersForAnyMajority(int voterCount, int expectedHolderCount) {
    List<Integer> voterIds = IntStream.range(0, voterCount).boxed().toList();

    assertThat(BlobDisperser.isRecoverable(voterIds, id -> id < expectedHolderCount)).isTrue();
    assertThat(BlobDisperser.isRecoverable(voterIds, id -> id < expectedHolderCount - 1)).isFalse();
  }

  /** With undetected failures, the fragments do not suffice and copies follow. */
  @ParameterizedTest
  @CsvSource({"41, 0, 4.5", "9, 0, 3.5", "9, 2, 3.5", "9, 3, 15"})
  void survivesLossOfLargestMinority(int nodeCount, int failedCount, double maxSentCopyCount) {
    BlobCluster cluster = BlobCluster.startWithStores(1, nodeCount);
    cluster.simulation.runFor(2_000);
    cluster.commitValues(0, 1);
    byte[] blob = createContent(480_000);
    List<Object> results = new ArrayList<>();
    List<Integer> failedIds = IntStream.range(nodeCount - failedCount, nodeCount).boxed().toList();
    failedIds.forEach(id -> cluster.getMachine(id).cutPower());

    cluster.getBlobs(0).disperse(blob, results::add, results::add);
    cluster.waitUntil(() -> !results.isEmpty());
    assertThat(results.removeFirst()).isInstanceOf(Lease.class);
    assertThat(
            cluster.getRunningNodes().stream()
                .mapToDouble(node -> (double) node.messenger().getSentBytes(Channel.BLOB))
                .sum())
        .isLessThan(maxSentCopyCount * blob.length);
    IntStream.range(0, nodeCount).forEach(id -> cluster.getMachine(id).cutPower());
    IntStream.range(nodeCount / 2, nodeCount).forEach(cluster::startNode);
    cluster.simulation.runFor(10_000);
    cluster.getBlobs(nodeCount - 1).fetch(ContentHash.of(blob), results::add, results::add);
    cluster.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst()).isEqualTo(blob);
  }

  /** The majority has two of the three fragments that it would need, and one whole copy. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6, 7})
  void fetchesTheCopyOfAFailedDispersalFromANodeThatAlsoHasAFragment(int fetcherId) {
    BlobCluster cluster = BlobCluster.startWithStores(1, 9);
    cluster.simulation.runFor(2_000);
    cluster.commitValues(0, 1);
    byte[] blob = createContent(10_000);
    List<Object> results = new ArrayList<>();
    List.of(5, 6, 7).forEach(id -> cluster.getMachine(id).cutPower());
    cluster.getBlobs(0).disperse(blob, results::add, results::add);
    cluster.simulation.runFor(500);
    cluster.getMachine(3).cutPower();
    cluster.waitUntil(() -> !results.isEmpty());
    assertThat(results.removeFirst()).isInstanceOf(Lease.class);
    assertThat(cluster.getMachine(3).getDisk().list("fragments")).hasSize(1);
    assertThat(cluster.getMachine(3).getDisk().list("blobs")).isEmpty();

    List.of(0, 1, 2, 8).forEach(id -> cluster.getMachine(id).cutPower());
    List.of(3, 5, 6, 7).forEach(cluster::startNode);
    cluster.simulation.runFor(10_000);
    cluster.getBlobs(fetcherId).fetch(ContentHash.of(blob), results::add, results::add);
    cluster.waitUntil(() -> !results.isEmpty());

    assertThat(results.getFirst()).isEqualTo(blob);
  }

  @Test
  void survivesReplacementOfAllDisksInTurn() {
    BlobCluster cluster = BlobCluster.startWithStores(2, 9);
    byte[] blob = createContent(10_000);
    List<Object> results = new ArrayList<>();
    cluster.getBlobs(0).disperse(blob, results::add, results::add);
    cluster.waitUntil(() -> !results.isEmpty());
    assertThat(cluster.getMachine(8).getDisk().list("blobs")).isEmpty();

    for (int id = 0; id < 9; id++) {
      cluster.getMachine(id).kill();
      cluster.getMachine(id).getDisk().wipe();
      cluster.startNode(id);
      BlobStore store = cluster.getBlobs(id);
      store.setRetainedBlobs(() -> List.of(ContentHash.of(blob)));
      cluster.waitUntil(store::isCaughtUp);
    }
    cluster.getBlobs(8).fetch(ContentHash.of(blob), results::add, results::add);
    cluster.waitUntil(() -> results.size() == 2);

    assertThat(results.getLast()).isEqualTo(blob);
  }

  private static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    return content;
  }
}
