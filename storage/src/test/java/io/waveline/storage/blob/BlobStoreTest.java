package io.waveline.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.ContentHash;
import io.waveline.consensus.ControlCluster.Node;
import io.waveline.consensus.peer.Channel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {
  private static final byte[] BLOB = createBlob(1);
  private static final ContentHash HASH = ContentHash.of(BLOB);

  @Test
  void reachesMajorityThroughBoundedTreeDespiteUndetectedFailures() {
    BlobCluster cluster = BlobCluster.startWithStores(1, 61);
    IntStream.range(0, 30).forEach(id -> cluster.getMachine(id).cutPower());
    assertThat(replicateBlob(cluster, 40, BLOB)).isTrue();
    IntStream.range(30, 61).forEach(id -> cluster.getMachine(id).cutPower());
    assertThat(IntStream.range(30, 61)).allMatch(id -> hasFile(cluster, id, BLOB));
  }

  @Test
  void sendsAtMostThreeCopiesFromEachNode() {
    BlobCluster cluster = BlobCluster.startWithStores(2, 61);
    assertThat(replicateBlob(cluster, 7, BLOB)).isTrue();
    cluster.simulation.runFor(1_000);
    assertThat(IntStream.range(0, 61)).allMatch(id -> hasFile(cluster, id, BLOB));
    assertThat(cluster.getRunningNodes())
        .allMatch(node -> node.messenger().getSentBytes(Channel.BLOB) < 4L * BLOB.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4, 8})
  void replacesInnerNodesThatFailBetweenPieces(int delayMs) throws IOException {
    BlobCluster cluster = BlobCluster.startWithStores(8, 13);
    byte[] blob = new byte[5 * BlobBundle.PIECE_BYTES];
    new Random(1).nextBytes(blob);
    List<Boolean> outcome = new ArrayList<>();
    BlobStore store = cluster.getBlobs(0);
    store.replicate(List.of(BLOB, blob), _ -> outcome.add(true), _ -> outcome.add(false));
    cluster.simulation.runFor(delayMs);
    List<Integer> childIds = List.of(1, 5, 9);
    childIds.forEach(id -> cluster.getMachine(id).cutPower());
    cluster.simulation.runFor(20_000);
    assertThat(outcome).containsExactly(true);
    int copyCount = 0;
    for (int id = 0; id < 13; id++) {
      BlobFiles files = new BlobFiles(cluster.getMachine(id).getDisk());
      copyCount += files.read(ContentHash.of(blob)).isPresent() ? 1 : 0;
    }
    assertThat(copyCount).isGreaterThanOrEqualTo(7);
  }

  @Test
  void succeedsWithFullLocalDiskButNotWithoutMajority() {
    BlobCluster cluster = BlobCluster.startWithStores(3, 3);
    cluster.getMachine(1).getDisk().setCapacityBytes(0);
    assertThat(replicateBlob(cluster, 1, BLOB)).isTrue();
    cluster.getMachine(2).kill();
    assertThat(replicateBlob(cluster, 1, createBlob(2))).isFalse();
  }

  @Test
  void repairsCorruptAndMissingFiles() throws IOException {
    BlobCluster cluster = BlobCluster.startWithStores(4, 3);
    cluster.getMachine(2).kill();
    assertThat(replicateBlob(cluster, 0, BLOB)).isTrue();
    cluster.getMachine(1).getDisk().corrupt("blobs/" + HASH);
    cluster.startNode(2);
    cluster
        .getRunningNodes()
        .forEach(node -> cluster.getBlobs(node).setRetainedBlobs(() -> List.of(HASH)));
    cluster.simulation.runFor(15_000);
    assertThat(cluster.getRunningNodes()).allMatch(node -> cluster.getBlobs(node).isComplete());
    for (int id : List.of(1, 2)) {
      assertThat(new BlobFiles(cluster.getMachine(id).getDisk()).read(HASH)).contains(BLOB);
    }
  }

  @Test
  void hasSyncedRetainedBlobsWhenItReportsCaughtUp() throws IOException {
    BlobCluster cluster = BlobCluster.startWithStores(7, 3);
    assertThat(replicateBlob(cluster, 0, BLOB)).isTrue();
    cluster.getMachine(2).kill();
    cluster.getMachine(2).getDisk().wipe();
    cluster.startNode(2);
    BlobStore store = cluster.getBlobs(2);
    store.setRetainedBlobs(() -> List.of(new ContentHash(1, 2), HASH));
    assertThat(cluster.simulation.runUntil(store::isCaughtUp, 10_000)).isTrue();
    cluster.getMachine(2).cutPower();
    assertThat(new BlobFiles(cluster.getMachine(2).getDisk()).read(HASH)).contains(BLOB);
  }

  @Test
  void fetchesFromPeerAndReportsUnknownBlob() {
    BlobCluster cluster = BlobCluster.startWithStores(5, 3);
    cluster.getMachine(2).kill();
    assertThat(replicateBlob(cluster, 0, BLOB)).isTrue();
    cluster.getMachine(0).cutPower();
    cluster.startNode(2);
    List<Object> results = new ArrayList<>();
    BlobStore store = cluster.getBlobs(2);
    store.fetch(HASH, results::add, results::add);
    store.fetch(new ContentHash(1, 2), results::add, results::add);
    cluster.waitUntil(() -> results.size() == 2);
    assertThat(results.get(0)).isEqualTo(BLOB);
    assertThat(results.get(1)).asString().startsWith("no reachable node has blob");
  }

  @Test
  void deletesOnlyBlobsThatAreNeitherRetainedNorLeased() {
    BlobCluster cluster = BlobCluster.startWithStores(6, 3);
    byte[] garbage = createBlob(2);
    assertThat(replicateBlob(cluster, 0, BLOB)).isTrue();
    assertThat(replicateBlob(cluster, 0, garbage)).isTrue();
    for (Node node : cluster.getRunningNodes()) {
      cluster.getBlobs(node).setRetainedBlobs(() -> List.of(HASH));
    }
    cluster.simulation.runFor(300_000);
    assertThat(hasFile(cluster, 1, garbage)).as("log time has not advanced").isTrue();
    for (int second = 0; second < 70; second++) {
      cluster.commitValues(0, 1);
      cluster.simulation.runFor(1_000);
    }
    assertThat(hasFile(cluster, 1, garbage)).isFalse();
    assertThat(hasFile(cluster, 1, BLOB)).isTrue();
  }

  private static boolean replicateBlob(BlobCluster cluster, int rootId, byte[] blob) {
    List<Boolean> outcome = new ArrayList<>();
    cluster
        .getBlobs(rootId)
        .replicate(List.of(blob), _ -> outcome.add(true), _ -> outcome.add(false));
    cluster.simulation.runUntil(() -> !outcome.isEmpty(), 60_000);
    return outcome.getFirst();
  }

  private static boolean hasFile(BlobCluster cluster, int id, byte[] blob) {
    return cluster.getMachine(id).getDisk().exists("blobs/" + ContentHash.of(blob));
  }

  private static byte[] createBlob(long seed) {
    byte[] blob = new byte[20_000];
    new Random(seed).nextBytes(blob);
    return blob;
  }
}
