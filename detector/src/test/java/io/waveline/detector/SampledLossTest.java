package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.flow.DropNotification;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.SampleDetails;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each flow has one sampled segment and one sampled ACK. */
@Tag("integration")
class SampledLossTest {
  private static final String UPLINK = TestFabric.getUplinkId(0, 1);
  private static final int UPLINK_IFINDEX = 102;
  private static final int ACK = SampleDetails.TCP | SampleDetails.ESTABLISHED;

  private final TestFabric fabric = new TestFabric();
  private final Random random = new Random(1);
  private final Set<FlowKey> lossyFlows = new HashSet<>();
  private int lossDetails = SampleDetails.SACK;
  private int portIfindex = UPLINK_IFINDEX;
  private long portSpeedBps = 40_000_000_000L;
  private int portStatus = InterfaceCounters.UP;
  private int discardsPerWindow;
  private boolean sendsCounters;
  private int notifiedDropCount;

  SampledLossTest() {
    fabric.samplingMode = SamplingMode.PACKET;
    fabric.samplingInterval = 1024;
    fabric.isVerified = true;
    fabric.rackExport = this::exportSamples;
  }

  @ParameterizedTest
  @EnumSource(
      value = EcmpHash.class,
      names = {"MURMUR3", "OPAQUE"})
  void lossBetweenSwitchesIsNamedAndAlarmedAndRecovers(EcmpHash hash) {
    fabric.statedHash = hash;
    runWindows(12, _ -> false);
    runWindows(2, SampledLossTest::leavesByUplink);
    assertThat(listAdvisories()).containsExactly("SUSPECTED_FAULT [" + UPLINK + "]");
    assertThat(fabric.listAlarmChanges()).isEmpty();
    runWindows(18, SampledLossTest::leavesByUplink);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    runWindows(24, _ -> false);
    assertThat(fabric.listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  @Test
  void alarmWaitsForTheDiscardCounter() {
    sendsCounters = true;
    runWindows(12, _ -> false);
    runWindows(9, SampledLossTest::leavesByUplink);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void discardsAtALowMeanLoadRaiseNoAlarm() {
    sendsCounters = true;
    runWindows(12, _ -> false);
    discardsPerWindow = 20_000;
    runWindows(20, SampledLossTest::leavesByUplink);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void notifiedDropsAreCongestion() {
    runWindows(12, _ -> false);
    notifiedDropCount = 50;
    runWindows(12, SampledLossTest::leavesByUplink);
    assertThat(listAdvisories()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        SampleDetails.SACK | SampleDetails.ECN_ECHO,
        SampleDetails.SACK | SampleDetails.ZERO_WINDOW,
        SampleDetails.DUPLICATE_SACK
      })
  void otherCausesOfSackBlocksNameNoLink(int details) {
    runWindows(12, _ -> false);
    lossDetails = details;
    runWindows(12, SampledLossTest::leavesByUplink);
    assertThat(listAdvisories()).isEmpty();
  }

  @Test
  void reorderingEverywhereAndOneBurstNameNoLink() {
    runWindows(12, _ -> false);
    runWindows(1, SampledLossTest::leavesByUplink);
    runWindows(3, _ -> false);
    runWindows(12, _ -> true);
    assertThat(listAdvisories()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOnAHostLinkRaisesAnAlarmOnlyWithLowReceivePower(boolean hasLowPower) {
    sendsCounters = true;
    portIfindex = 3;
    portSpeedBps = 10_000_000_000L;
    portStatus |= hasLowPower ? InterfaceCounters.LOW_RECEIVE_POWER : 0;
    runWindows(12, _ -> false);
    runWindows(20, flow -> flow.source == 2);
    assertThat(fabric.listAlarmChanges())
        .isEqualTo(hasLowPower ? List.of("host2 raised") : List.of());
    if (!hasLowPower) {
      assertThat(listAdvisories()).containsOnly("SUSPECTED_FAULT [host2]");
      fabric.assertOnlyConfirmed("host2");
      runWindows(24, _ -> false);
      assertThat(fabric.verdicts)
          .flatMap(Verdict::advisoryChanges)
          .last()
          .extracting(AdvisoryChange::reason)
          .isEqualTo(AdvisoryReason.RECOVERED);
    }
  }

  @Test
  void recurringGapsAreNamedUnlikeOnePause() {
    fabric.ingressIfindex =
        flow ->
            IntStream.range(0, TestFabric.SPINE_COUNT)
                .filter(
                    spine ->
                        flow.sendsDataOver(
                            TestFabric.getUplinkId(
                                flow.destination / TestFabric.HOSTS_PER_RACK, spine)))
                .map(spine -> 101 + spine)
                .findFirst()
                .orElse(0);
    fabric.exportingRack = flow -> flow.destination / TestFabric.HOSTS_PER_RACK;
    fabric.reportsInterfaces = false;
    Predicate<TestFabric.Flow> isOutsideOutage =
        flow -> !flow.sendsDataOver(UPLINK) || flow.endMs / 1000 % 5 >= 3;
    runWindows(12, _ -> false);
    fabric.isGenerated = isOutsideOutage;
    runWindows(2, _ -> false);
    fabric.isGenerated = _ -> true;
    runWindows(4, _ -> false);
    assertThat(listAdvisories()).isEmpty();
    fabric.isGenerated = isOutsideOutage;
    runWindows(8, _ -> false);
    assertThat(listAdvisories()).containsExactly("SUSPECTED_FAULT [" + UPLINK + "]");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void verdictsDoNotDependOnTheWorkers() {
    SampledLossTest sharded = new SampledLossTest();
    sharded.fabric.workerCount = 3;
    for (SampledLossTest test : List.of(this, sharded)) {
      test.fabric.statedHash = EcmpHash.OPAQUE;
      test.runWindows(8, _ -> false);
      test.runWindows(6, SampledLossTest::leavesByUplink);
    }
    assertThat(listAdvisories()).isNotEmpty();
    assertThat(sharded.fabric.checkpoint).isEqualTo(fabric.checkpoint);
  }

  private static boolean leavesByUplink(TestFabric.Flow flow) {
    return flow.source < TestFabric.HOSTS_PER_RACK && flow.sendsDataOver(UPLINK);
  }

  private List<String> listAdvisories() {
    return fabric.verdicts.stream()
        .flatMap(verdict -> verdict.advisoryChanges().stream())
        .filter(change -> change.reason() == null)
        .map(change -> change.cause() + " " + change.links())
        .toList();
  }

  private void runWindows(int windowCount, Predicate<TestFabric.Flow> isAffected) {
    for (int window = 0; window < windowCount; window++) {
      lossyFlows.clear();
      sendPortReports();
      fabric.runWindows(
          1,
          flow -> {
            if (random.nextDouble() < (isAffected.test(flow) ? 0.2 : 0.002)) {
              lossyFlows.add(flow.key);
            }
          });
    }
  }

  private void sendPortReports() {
    int window = fabric.verdicts.size();
    IpAddress agent = TestFabric.getExporterAddress(0);
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(
                ExportProtocol.SFLOW5,
                agent.high(),
                agent.low(),
                0,
                1,
                window,
                fabric.getWindowStartMs());
    if (sendsCounters && window % 3 == 0) {
      int packetCount = 1_000_000 * window;
      writer.addCounters(
          new InterfaceCounters(
              portIfindex,
              window,
              portSpeedBps,
              portStatus,
              100L * packetCount,
              packetCount,
              0,
              0,
              100L * packetCount,
              packetCount,
              discardsPerWindow * window,
              0));
    }
    for (int drop = 0; drop < notifiedDropCount; drop++) {
      writer.addDropNotification(
          new DropNotification(1, portIfindex, DropNotification.NO_BUFFER_SPACE));
    }
    fabric.extraMessages.add(writer.finish().toByteArray());
  }

  private void exportSamples(int rack, FlowRecord record, FlowMessageWriter writer) {
    FlowKey key =
        new FlowKey(
            record.getSourceAddress(),
            record.getDestinationAddress(),
            record.sourcePort,
            record.destinationPort,
            record.protocol);
    record.packets = 1;
    record.octets = 1500;
    record.tcpFlags = FlowRecord.TCP_ACK;
    record.startUs = record.endUs;
    record.sampleDetails = ACK | SampleDetails.HAS_PAYLOAD;
    writer.addRecord(record);
    record.swapEndpoints();
    record.octets = 52;
    record.egressIfindex = 0;
    record.sampleDetails = ACK | (lossyFlows.contains(key) ? lossDetails : 0);
    writer.addRecord(record);
  }
}
