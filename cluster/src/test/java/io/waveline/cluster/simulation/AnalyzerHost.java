package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.PipelineConfig;
import io.waveline.consensus.ControlConfig;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.Member;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.storage.segment.CopyPolicy;
import io.waveline.storage.segment.CopyPolicy.Coding;
import io.waveline.storage.segment.Retention;
import io.waveline.window.AnalysisSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A machine that runs an analyzer. */
final class AnalyzerHost extends SimulatedHost {
  static final int ZONE_COUNT = 3;

  private static final Retention RETENTION = new Retention(3_600_000, 1 << 30, 1 << 20);

  final Member member;
  private final SimulatedCluster cluster;
  private Analyzer analyzer;

  /** The version of the installed build. */
  int analysisVersion = AnalysisSettings.ANALYSIS_VERSION;

  /**
   * Whether the next process has the configuration of a cluster that has grown from this member.
   */
  boolean listsOnlyItself;

  /** Whether the disk lost acknowledged state that has not been repaired yet. */
  private boolean diskLost;

  private boolean diskCorrupt;

  AnalyzerHost(SimulatedCluster cluster, SimulatedMachine machine, int id) {
    super(machine);
    this.cluster = cluster;
    String host = machine.getHost();
    this.member =
        new Member(
            id,
            "zone" + id % ZONE_COUNT,
            new Endpoint(host, 7002),
            new Endpoint(host, 7001),
            new Endpoint(host, 7000));
  }

  /** Returns the latest process, which may have ended. */
  Analyzer getAnalyzer() {
    return analyzer;
  }

  boolean isReady() {
    return machine.isRunning() && analyzer.isReady();
  }

  void markDiskLost(boolean corrupt) {
    diskLost = true;
    diskCorrupt |= corrupt;
  }

  /** A lost disk counts until its node is ready and, after corruption, has verified its blobs. */
  boolean isDiskLost() {
    diskLost &= !isReady() || reserved || (diskCorrupt && !analyzer.getBlobs().isComplete());
    diskCorrupt &= diskLost;
    return diskLost;
  }

  @Override
  void startProgram(Environment environment) {
    List<Member> members = listsOnlyItself ? List.of(member) : cluster.getMembers();
    listsOnlyItself = false;
    try {
      analyzer =
          Analyzer.start(
              environment,
              new Analyzer.Config(
                  new ControlConfig("simulation", member, members, analysisVersion),
                  member.peerAddress(),
                  new PipelineConfig(
                      member.ingestAddress(),
                      cluster.maxBufferedBytes,
                      Long.MAX_VALUE,
                      RETENTION,
                      new CopyPolicy(
                          cluster.copiesAcrossZones,
                          cluster.erasureCoding ? Coding.ALWAYS : Coding.IN_LARGE_ZONES),
                      new VersionedSteps(
                          cluster.failingSteps.createFactory(
                              machine, () -> cluster.onFatalStep.accept(this)),
                          analysisVersion)),
                  cluster.topologies.getFirst(),
                  AnalysisSettings.DEFAULT));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (cluster.simulation.getNowMs() == 0) {
      analyzer.getControlLog().requestFounding(ControlLog.NO_TIMEOUT);
    }
    cluster.publications.observeProcess(this);
    Analyzer started = analyzer;
    started
        .getState()
        .addListener(
            () -> {
              if (started.getRefusal().isDone()) {
                cluster.simulation.schedule(0, () -> replaceRefusedBuild(started));
              }
            });
  }

  private void replaceRefusedBuild(Analyzer refused) {
    if (analyzer.equals(refused) && machine.isRunning()) {
      cluster.trace("REFUSED " + this);
      machine.kill();
      analysisVersion = refused.getState().getActiveAnalysisVersion();
      startProcess();
    }
  }
}
