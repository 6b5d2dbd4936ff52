package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowFlows;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.fabric.EcmpHash;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nodes with one analysis version share windows, so they must compute the same verdicts. */
class GoldenDigestTest {
  /** The entry of a released version changes only together with the inputs below. */
  private static final Map<Integer, String> DIGEST_BY_VERSION =
      Map.ofEntries(
          Map.entry(3, "b7e0fb51a77d99d13cef344a52dc494f"),
          Map.entry(4, "de0bcc32d126cbdb257a67a0f2c2d0ad"),
          Map.entry(5, "5bd3f564fa0e0852f7b569f094753d80"),
          Map.entry(6, "b31d78bb03cfad65620f0091b495b584"),
          Map.entry(7, "f7049b1e771cb3e3bde61e3c5ad8e294"),
          Map.entry(8, "d009d05e74ed23d40ddb51ab097ce968"),
          Map.entry(9, "cbcf109aeb70fdf1c0201ea5b92a620c"),
          Map.entry(10, "2953bb894f8f8f50d8c0f2e7c025da67"),
          Map.entry(11, "60f71cdde644f8d7176198425ee20783"),
          Map.entry(12, "20ceb94dde517e572ba89695622dbac5"),
          Map.entry(13, "98667a9b58884f525e091acccea0a53b"),
          Map.entry(14, "f3bb4e1596c2eabdcf93dc3948ba25d2"),
          Map.entry(15, "245e749b87034950f31295d5be6d6c8d"),
          Map.entry(16, "da641c8cf67679ca6aad2cb2cc2f57b4"),
          Map.entry(17, "6746cb95378d93771077b1503ae7bcec"));

  /** Of the verdicts without their digests, which a change of only the checkpoints keeps. */
  private static final String VERDICT_HASH = "da6e1d54deaaccdf5ebfce5193f3cd27";

  private static final String UPLINK = TestFabric.getUplinkId(2, 1);
  private static final int HOST = 20;

  @Test
  void verdictsChangeOnlyWithTheAnalysisVersion() {
    BinaryWriter verdicts = new BinaryWriter();
    BinaryWriter contents = new BinaryWriter();
    for (EcmpHash hash : List.of(EcmpHash.MURMUR3, EcmpHash.OPAQUE)) {
      TestFabric fabric = runEvents(hash);
      assertThat(fabric.listAlarmChanges()).contains(UPLINK + " raised");
      fabric.verdicts.forEach(verdict -> verdicts.writeString(verdict.window().digest()));
      fabric.verdicts.forEach(verdict -> contents.writeBytes(removeDigest(verdict).encode()));
    }
    String digest = ContentHash.of(verdicts.toByteArray()).toString();

    assertThat(ContentHash.of(contents.toByteArray()).toString())
        .as("hash of the verdicts without digests; that of their digests is %s", digest)
        .isEqualTo(VERDICT_HASH);
    assertThat(digest)
        .withFailMessage(
            "Verdicts or checkpoints have changed. Raise ANALYSIS_VERSION if version %d is released, and enter digest %s for it.",
            AnalysisSettings.ANALYSIS_VERSION, digest)
        .isEqualTo(DIGEST_BY_VERSION.get(AnalysisSettings.ANALYSIS_VERSION));
  }

  private static Verdict removeDigest(Verdict verdict) {
    return new Verdict(
        verdict.window().withDigest(""),
        verdict.alarmChanges(),
        verdict.advisoryChanges(),
        verdict.details(),
        verdict.exporters());
  }

  /** An incast, a slow service, a slow uplink that is drained, and a blackhole that recovers. */
  private static TestFabric runEvents(EcmpHash hash) {
    TestFabric fabric = new TestFabric();
    fabric.statedHash = hash;
    fabric.spinesExport = hash == EcmpHash.OPAQUE;
    fabric.runWindows(12, HEALTHY);
    for (int window = 0; window < 4; window++) {
      for (int sender = 0; sender < 200; sender++) {
        fabric.extraFlows.add(fabric.new Flow(sender % HOST, HOST));
      }
      fabric.runWindows(1, slowFlows(flow -> flow.destination == HOST));
    }
    fabric.runWindows(
        4, slowFlows(flow -> flow.destination == 3 && flow.key.destinationPort() == 80));
    fabric.runWindows(14, slowLink(UPLINK).andThen(flow -> flow.isStalled = flow.hasHost(HOST)));
    fabric.drainUplink(2, 1);
    fabric.runWindows(22, HEALTHY).silentRack = 0;
    return fabric.runWindows(2, HEALTHY);
  }
}
