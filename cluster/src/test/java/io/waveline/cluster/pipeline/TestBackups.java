package io.waveline.cluster.pipeline;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.state.ArchivedRoutes;
import io.waveline.cluster.state.Backup;
import io.waveline.common.ContentHash;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.runtime.Disk;
import io.waveline.runtime.simulation.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

final class TestBackups {
  private TestBackups() {}

  static void writeArchive(PipelineCluster cluster, OutputStream archive) throws IOException {
    Analyzer leader = cluster.getAnalyzer(cluster.getLeaderId());
    Backup.writeArchive(
        leader.getState().encodeSnapshot(), hash -> fetchBlob(cluster, leader, hash), archive);
  }

  static RoutingHistory loadRoutes(PipelineCluster cluster) throws IOException {
    Analyzer leader = cluster.getAnalyzer(cluster.getLeaderId());
    return Backup.loadRoutes(
        leader.getState().encodeSnapshot(), hash -> fetchBlob(cluster, leader, hash));
  }

  static RoutingHistory loadRoutes(PipelineCluster cluster, long fromMs, long toMs)
      throws IOException {
    Analyzer leader = cluster.getAnalyzer(cluster.getLeaderId());
    return ArchivedRoutes.loadRoutes(
        leader.getState().encodeSnapshot(), hash -> fetchBlob(cluster, leader, hash), fromMs, toMs);
  }

  static void restoreDisk(PipelineCluster cluster, int id, byte[] content) throws IOException {
    cluster.getMachine(id).kill();
    cluster.getMachine(id).getDisk().wipe();
    Disk disk = cluster.getMachine(id).getDisk();
    Backup.extractArchive(
        new ByteArrayInputStream(content),
        disk,
        Simulation.START_WALL_CLOCK_MS + cluster.simulation.getNowMs());
  }

  private static byte[] fetchBlob(PipelineCluster cluster, Analyzer analyzer, ContentHash hash) {
    return findBlob(cluster, analyzer, hash)
        .orElseThrow(() -> new AssertionError("no node has blob " + hash));
  }

  static Optional<byte[]> findBlob(PipelineCluster cluster, Analyzer analyzer, ContentHash hash) {
    List<Optional<byte[]>> results = new ArrayList<>();
    analyzer
        .getBlobs()
        .fetch(hash, blob -> results.add(Optional.of(blob)), _ -> results.add(Optional.empty()));
    cluster.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }
}
