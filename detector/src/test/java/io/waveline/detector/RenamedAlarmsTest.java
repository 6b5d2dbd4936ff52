package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mute lasts while the detector has an alarm for any id of the cable. */
@Tag("integration")
class RenamedAlarmsTest {
  private static final String LINK = TestFabric.getUplinkId(1, 2);
  private static final Consumer<Flow> FAULT = TestFabric.slowLink(LINK);

  private final TestFabric fabric = new TestFabric();

  @BeforeEach
  void raiseAlarmOfAnIntermittentFaultAndRenameItsLink() {
    fabric.runWindows(14, HEALTHY).runWindows(5, FAULT);
    fabric.runWindows(16, HEALTHY).runWindows(3, FAULT).runWindows(2, HEALTHY);
    fabric.uplinkIdSuffix = "-new";
  }

  @Test
  void alarmsOutlastThePausesOfTheFaultAcrossARename() {
    fabric.runWindows(26, HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised");

    fabric.runWindows(5, FAULT).runWindows(26, HEALTHY);
    assertThat(fabric.listAlarmChanges())
        .containsExactly(LINK + " raised", LINK + "-new raised", LINK + " DRAINED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void healthyCableThatTakesTheFormerIdInheritsNoAlarm(boolean hasNewAlarm) {
    fabric.runWindows(8, hasNewAlarm ? FAULT : HEALTHY);
    assertThat(fabric.listAlarmChanges().contains(LINK + "-new raised")).isEqualTo(hasNewAlarm);

    fabric.idOverrides.put(TestFabric.getUplinkId(3, 0), LINK);
    fabric.runWindows(1, HEALTHY);

    assertThat(fabric.listAlarmChanges()).endsWith(LINK + " DRAINED");
  }

  @Test
  void healthyCableThatTakesTheIdOfAnAbsentCableInheritsNoAlarm() {
    fabric.uplinkIdSuffix = "";
    fabric.removedLink = LINK;
    fabric.runWindows(2, HEALTHY);

    fabric.idOverrides.put(TestFabric.getUplinkId(3, 0), LINK);
    fabric.runWindows(1, HEALTHY);

    assertThat(fabric.listAlarmChanges())
        .as("alarm of the healthy cable")
        .endsWith(LINK + " DRAINED");
  }

  @Test
  void healthyCableThatTakesTheIdAsTheAlarmedCableLeavesInheritsNoAlarm() {
    fabric.uplinkIdSuffix = "";
    fabric.removedLink = LINK;
    fabric.idOverrides.put(TestFabric.getUplinkId(3, 0), LINK);
    fabric.runWindows(1, HEALTHY);

    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised", LINK + " DRAINED");
  }

  @Test
  void alarmOfTheFormerIdEndsIfTheFaultDoesNotReturnAfterTwoRenames() {
    fabric.runWindows(2, HEALTHY).uplinkIdSuffix = "-newer";
    fabric.runWindows(46, HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised");

    fabric.runWindows(8, HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised", LINK + " DRAINED");
  }
}
