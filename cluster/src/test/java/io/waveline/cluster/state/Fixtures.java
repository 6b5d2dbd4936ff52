package io.waveline.cluster.state;

import io.waveline.common.ContentHash;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.detector.step.IdleWindows;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import java.util.stream.Stream;

/** Commands and topologies for the tests of this package. */
final class Fixtures {
  static final long FIRST_WINDOW_MS = 1_799_000_000_000L;

  /** Stands for every blob of a window. It is a verdict, because the archiver decodes those. */
  static final byte[] BLOB =
      new Verdict(
              IdleWindows.createLine(FIRST_WINDOW_MS),
              List.of(),
              List.of(),
              Details.NONE,
              new ExporterReport(0, 0, 0, 0, List.of(), 0, List.of(), 0, List.of(), List.of()))
          .encode();

  static final ContentHash BLOB_HASH = ContentHash.of(BLOB);
  private static final Evidence EVIDENCE = new Evidence(100, 20, 1.5);

  private Fixtures() {}

  static long getWindowMs(long windowIndex) {
    return FIRST_WINDOW_MS + windowIndex * Windows.LENGTH_MS;
  }

  static AlarmChange raise(String link) {
    return AlarmChange.raise(link, EVIDENCE, true);
  }

  static AlarmChange recover(String link) {
    return AlarmChange.supersede(link, AlarmReason.RECOVERED, EVIDENCE);
  }

  /** Each alarm change comes with the same change of an advisory. */
  static Command.CommitWindow createCommit(long attempt, long windowIndex, AlarmChange... changes) {
    return createCommit(attempt, windowIndex, WindowLine.Status.COMPLETE, changes);
  }

  static Command.CommitWindow createCommit(
      long attempt, long windowIndex, WindowLine.Status status, AlarmChange... changes) {
    return createCommit(attempt, windowIndex, status, Findings.NONE, changes);
  }

  static Command.CommitWindow createCommit(
      long attempt,
      long windowIndex,
      WindowLine.Status status,
      Findings findings,
      AlarmChange... changes) {
    long startMs = getWindowMs(windowIndex);
    WindowLine line =
        new WindowLine(
            startMs,
            startMs + Windows.LENGTH_MS,
            status,
            1,
            windowIndex,
            "digest-" + windowIndex,
            findings,
            null);
    return new Command.CommitWindow(
        attempt,
        line,
        List.of(changes),
        Stream.of(changes).map(Fixtures::toAdvisory).toList(),
        BLOB_HASH,
        BLOB_HASH,
        BLOB_HASH,
        startMs + 9_000);
  }

  /** Two switches with one host each, joined by cables on ifindexes 1 to {@code cableCount}. */
  static Topology createTopology(int cableCount) {
    TopologyBuilder builder = new TopologyBuilder();
    for (int index = 0; index < 2; index++) {
      builder
          .addDevice(
              new Device(
                  "s" + index,
                  "tor",
                  "r",
                  IpAddress.parse("10.9.0." + (index + 1)),
                  EcmpHash.MURMUR3,
                  index,
                  SamplingMode.FLOW,
                  1))
          .addDevice(Device.ofHost("h" + index, "r", IpAddress.parse("10.0." + index + ".1")))
          .addLink(new Link("edge" + index, "h" + index, 1, "s" + index, 100, 25));
    }
    for (int cable = 1; cable <= cableCount; cable++) {
      builder.addLink(new Link("core" + cable, "s0", cable, "s1", cable, 100));
    }
    return builder.build();
  }

  private static AdvisoryChange toAdvisory(AlarmChange change) {
    List<String> links = List.of(change.link(), "parallel");
    return change.reason() == null
        ? AdvisoryChange.raise(links, AdvisoryCause.LINK_SET, EVIDENCE)
        : AdvisoryChange.supersede(
            links, AdvisoryCause.LINK_SET, AdvisoryReason.RECOVERED, EVIDENCE);
  }
}
