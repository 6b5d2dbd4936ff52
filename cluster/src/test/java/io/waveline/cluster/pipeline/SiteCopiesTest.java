package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.storage.segment.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Member i is in site i mod 3. */
class SiteCopiesTest {
  @Test
  void storesEachIndexInASecondSiteAlthoughItsOwnSiteAnswersFirst() {
    PipelineCluster cluster = new PipelineCluster(9);
    TestSender sender = cluster.startSender();
    publishWindow(cluster, sender, 0);
    cluster
        .simulation
        .getNetwork()
        .setSites(IntStream.range(0, 3).mapToObj(SiteCutTest::listHosts).toList(), 700);

    assertThat(publishWindow(cluster, sender, 1).parts())
        .isNotEmpty()
        .allMatch(part -> countSites(part.index()) > 1);
  }

  private static long countSites(StoredSegment segment) {
    return segment.holderIds().stream().map(id -> id % 3).distinct().count();
  }

  private static WindowManifest publishWindow(
      PipelineCluster cluster, TestSender sender, int window) {
    sender.sendWindows(window, window + 1);
    Analyzer leader = cluster.getAnalyzer(cluster.getLeaderId());
    cluster.waitUntil(
        () ->
            sender.isResolved()
                && leader.getState().getNextWindowStartMs() > getWindowStartMs(window));
    List<WindowManifest> manifests = new ArrayList<>();
    leader
        .getBlobs()
        .fetch(
            leader.getState().getRecentWindow(getWindowStartMs(window)).manifestHash(),
            encoded -> manifests.add(WindowManifest.decode(encoded)),
            _ -> {});
    cluster.waitUntil(() -> !manifests.isEmpty());
    return manifests.getFirst();
  }
}
