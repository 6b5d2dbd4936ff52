package io.waveline.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.RandomFabric.Cable;
import io.waveline.cluster.state.RandomFabric.Loads;
import io.waveline.cluster.state.RandomFabric.Node;
import io.waveline.cluster.state.RandomFabric.Trunk;
import io.waveline.drain.state.Drain;
import io.waveline.fabric.SamplingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Executes every grant against the true loads and cabling of a {@link RandomFabric}. */
@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
final class DrainGrantPropertyTest {
  private static final int FIRST_SEED = Integer.getInteger("drains.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("drains.seedCount", 40);
  private static final int REQUEST_COUNT = 14;

  /** The links of valid grants, which may go out of service at any time. */
  private final Set<Cable> grantedCables = new HashSet<>();

  private final Set<Cable> maintainedCables = new HashSet<>();
  private Random random;
  private RandomFabric fabric;
  private DrainRun run;

  static IntStream listSeeds() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  // Much traffic goes to a rack without stated routes, or from a dual-homed host to its own rack.
  @ValueSource(ints = {2022, 3055})
  void noGrantDisconnectsAHostOrFillsALink(int seed) {
    random = createRandom(seed);
    fabric = new RandomFabric(random, random.nextDouble(0.3, 0.8));
    run =
        new DrainRun(
            fabric, createRandom(-seed), seed % 4 == 0 ? SamplingMode.PACKET : SamplingMode.FLOW);
    Node focus = selectElement(fabric.racks);
    addStandingConditions(focus);
    run.updateRoutes();
    run.runWindows(20);

    for (int request = 0; request < REQUEST_COUNT; request++) {
      Cable cable = selectCable(focus);
      Drain drain = run.requestDrain(cable);
      if (drain.state() == Drain.State.GRANTED) {
        assertThat(findHarm(cable, 1)).as("%s: %s", cable.id(), drain.detail()).isEmpty();
        grantedCables.add(cable);
        useGrant(cable);
      } else if (random.nextInt(6) == 0) {
        addEvent(focus);
      }
    }
  }

  /** Each request follows the scheduling of a maintenance for a parallel cable. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noGrantCausesHarmOnceAScheduledMaintenanceBegins(int seed) {
    random = createRandom(seed);
    fabric = new RandomFabric(random, 0.5);
    run = new DrainRun(fabric, createRandom(-seed), SamplingMode.FLOW);
    run.updateRoutes();
    run.runWindows(12);
    for (Node rack : fabric.racks.subList(0, 3)) {
      List<Cable> uplinks =
          rack.trunks.stream()
              .filter(trunk -> trunk.upper.tier > 1)
              .flatMap(trunk -> trunk.cables.stream())
              .toList();
      for (Cable cable : uplinks.subList(1, uplinks.size())) {
        maintainedCables.add(cable);
        run.scheduleMaintenance(cable.id());
        Drain drain = run.requestDrain(uplinks.getFirst());
        run.log.releaseDrain(new Command.ReleaseDrain(drain.id(), run.getTimeMs()));
        if (drain.state() == Drain.State.GRANTED) {
          assertThat(findHarm(uplinks.getFirst(), 1)).as(drain.detail()).isEmpty();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 7})
  void noGrantOfTheLastWorkingMemberCausesHarm(int seed) {
    assertNoHarmBesideUnreportedMembers(seed, List::of);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 33, 36})
  void noGrantFillsAnotherBundleWithUnreportedDeadMembers(int seed) {
    assertNoHarmBesideUnreportedMembers(seed, own -> listOtherTrunks(own.lower, own));
  }

  @Test
  void noGrantFillsADistantBundleWithUnreportedDeadMembers() {
    assertNoHarmBesideUnreportedMembers(30, own -> listOtherTrunks(own.upper, own));
  }

  /** Any bundle may have lost two or three of its four members, if the rest carry its load. */
  @ParameterizedTest
  @ValueSource(ints = {6, 12, 20, 22, 24, 28})
  void noGrantFillsAWideBundleWithSeveralUnreportedDeadMembers(int seed) {
    startRun(seed, 0.45, new RandomFabric.Cabling(4, false));
    run.reportsMembers = false;
    run.runWindows(12);
    List<Trunk> trunks = fabric.cables.stream().map(Cable::trunk).distinct().toList();
    int requestCount = 0;
    for (int draw = 0; draw < 300; draw++) {
      Cable cable = selectElement(selectElement(trunks).cables);
      Trunk bundle = selectElement(trunks);
      run.downCables.clear();
      bundle.cables.stream().skip(1 + random.nextInt(2)).forEach(run.downCables::add);
      if (!run.downCables.isEmpty()
          && bundle != cable.trunk()
          && Collections.max(fabric.computeLoads(run.downCables).utilizations().values()) < 0.92
          && !findHarm(cable, 1).isEmpty()) {
        assertRefused(cable);
        requestCount++;
      }
    }
    assertThat(requestCount).isPositive();
  }

  /** The sibling is in maintenance or will be, and keeps its traffic meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {4, 15, 17, 19})
  void noGrantFillsASiblingThatStaysInService(int seed) {
    startRun(seed, 0.7, new RandomFabric.Cabling(2, false));
    run.runWindows(12);
    List<Cable> cables =
        fabric.racks.stream()
            .flatMap(rack -> rack.trunks.stream().filter(trunk -> trunk.upper.tier > 1).limit(1))
            .filter(trunk -> trunk.cables.size() > 1)
            .map(trunk -> trunk.cables.getFirst())
            .toList();
    for (Cable cable : cables) {
      String sibling = cable.trunk().cables.getLast().id();
      if (seed % 2 == 0) {
        run.scheduleMaintenance(sibling);
      } else {
        run.startMaintenance(sibling, null);
      }
    }

    assertHarmfulRequestsRefused(cables.stream());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 6, 8})
  void noGrantFillsTheOtherCableFromAHostToTheSameSwitch(int seed) {
    startRun(seed, 0.58, new RandomFabric.Cabling(2, true));
    run.runWindows(12);

    assertHarmfulRequestsRefused(
        fabric.cables.stream().filter(cable -> cable.trunk().lower.tier == 0));
  }

  /** Two thirds of the single-homed hosts use addresses that the inventory lacks. */
  @ParameterizedTest
  @ValueSource(ints = {8, 12, 13, 14})
  void noGrantFillsALinkWithOutsideTraffic(int seed) {
    startRun(seed, 0.8, new RandomFabric.Cabling(2, false));
    fabric.hosts.stream()
        .filter(host -> host.trunks.size() == 1 && host.index % 3 > 0)
        .forEach(run.outsideHosts::add);
    run.runWindows(12);

    assertHarmfulRequestsRefused(
        fabric.hosts.stream()
            .filter(host -> host.trunks.size() > 1)
            .flatMap(host -> host.trunks.stream())
            .flatMap(
                trunk ->
                    Stream.concat(
                        Stream.of(trunk),
                        trunk.upper.trunks.stream().filter(other -> other.upper.tier > 1)))
            .distinct()
            .map(trunk -> trunk.cables.getFirst()));
  }

  /** Of two tiers, only the upper exports. The last rack's hosts send to the first rack. */
  @ParameterizedTest
  @CsvSource({
    "0.9, true, true, REFUSED",
    "0.9, true, false, REFUSED",
    "0.9, false, true, REFUSED",
    "0.9, false, false, REFUSED",
    "0.45, true, true, GRANTED",
    "0.45, false, false, GRANTED"
  })
  void countsTheLoadOfAHostOnItsActiveSwitch(
      double utilization, boolean reportsIngress, boolean isOutside, Drain.State expectedState) {
    fabric = new RandomFabric(createRandom(1), 1, new RandomFabric.Cabling(1, false, true, true));
    List<Trunk> uplinks = loadUplinks(fabric.racks.getLast(), utilization);
    run = new DrainRun(fabric, createRandom(-1), SamplingMode.FLOW, 2);
    run.reportsUpperIngress = reportsIngress;
    if (isOutside) {
      fabric.demands.forEach(demand -> run.outsideHosts.add(demand.destination()));
    }
    run.updateRoutes();
    run.runWindows(12);
    Cable cable = uplinks.getFirst().cables.getFirst();

    Drain drain = run.requestDrain(cable);

    assertThat(findHarm(cable, 1).isEmpty()).isEqualTo(expectedState == Drain.State.GRANTED);
    assertThat(drain.state()).as(drain.detail()).isEqualTo(expectedState);
    assertThat(drain.detail()).contains("% load");
  }

  /** The records of tier 2 count as repetitions of records that the standby switch never has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noGrantFillsAnUplinkIfOnlyTheStandbySwitchExports(boolean reportsIngress) {
    fabric = new RandomFabric(createRandom(1), 1, new RandomFabric.Cabling(1, false, true, true));
    Node standby = fabric.racks.getLast();
    fabric.additionalExporters.add(standby);
    fabric.demands.removeIf(demand -> !demand.source().trunks.getFirst().upper.equals(standby));
    standby.trunks.stream()
        .filter(trunk -> trunk.lower.tier == 0)
        .forEach(trunk -> Collections.reverse(trunk.lower.trunks));
    Node active = fabric.hosts.getLast().trunks.getFirst().upper;
    Cable cable = loadUplinks(active, 0.9).getFirst().cables.getFirst();
    // Without any record from a first exporter, the repetitions would count as load.
    double gbps = 0.3 * fabric.demands.stream().mapToDouble(RandomFabric.Demand::gbps).sum();
    fabric.demands.add(
        new RandomFabric.Demand(fabric.hosts.getFirst(), fabric.hosts.getLast(), gbps));
    run = new DrainRun(fabric, createRandom(-1), SamplingMode.FLOW, 2);
    run.reportsUpperIngress = reportsIngress;
    run.updateRoutes();
    run.runWindows(12);

    Drain drain = run.requestDrain(cable);

    assertThat(findHarm(cable, 1)).isNotEmpty();
    assertThat(drain.state()).as(drain.detail()).isEqualTo(Drain.State.REFUSED);
  }

  /** Keeps only the demands from {@code rack} to the first rack, and returns its uplinks. */
  private List<Trunk> loadUplinks(Node rack, double utilization) {
    fabric.demands.removeIf(
        demand ->
            !demand.source().trunks.getFirst().upper.equals(rack)
                || !demand.destination().trunks.getFirst().upper.equals(fabric.racks.getFirst()));
    double gbps = fabric.demands.stream().mapToDouble(RandomFabric.Demand::gbps).sum();
    List<Trunk> uplinks = rack.trunks.stream().filter(trunk -> trunk.upper.tier > 1).toList();
    fabric.cables.forEach(cable -> cable.trunk().speedGbps = 4 * gbps);
    uplinks.forEach(trunk -> trunk.speedGbps = gbps / uplinks.size() / utilization);
    return uplinks;
  }

  /** A host sends to a host of its standby switch, so those flows cross tier 2. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noGrantFillsALinkTowardTheStandbySwitch(boolean reportsIngress) {
    startUpperTierRun(5, reportsIngress);
    run.runWindows(12);

    assertHarmfulRequestsRefused(fabric.cables.subList(21, 23).stream());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void noGrantFillsALinkOfAnOutsideAddressThatOnlyTier2Exports(int seed) {
    assertNoHarmBelowOutsideAddresses(seed, true);
  }

  @Test
  void noGrantFillsALinkOfAnOutsideAddressWithoutIngressInterfaces() {
    assertNoHarmBelowOutsideAddresses(5, false);
  }

  private void assertNoHarmBelowOutsideAddresses(int seed, boolean reportsIngress) {
    startUpperTierRun(seed, reportsIngress);
    fabric.hosts.stream()
        .filter(host -> host.trunks.size() == 1 && host.index % 3 > 0)
        .forEach(run.outsideHosts::add);
    run.runWindows(12);

    assertHarmfulRequestsRefused(
        fabric.racks.stream()
            .flatMap(rack -> rack.trunks.stream())
            .filter(trunk -> trunk.upper.tier > 1)
            .map(trunk -> trunk.cables.getFirst()));
  }

  private void startUpperTierRun(int seed, boolean reportsIngress) {
    fabric =
        new RandomFabric(createRandom(seed), 0.8, new RandomFabric.Cabling(2, false, true, false));
    run = new DrainRun(fabric, createRandom(-seed), SamplingMode.FLOW, 2);
    run.reportsUpperIngress = reportsIngress;
    run.updateRoutes();
  }

  /** The drain restores the traffic that the blackhole has suppressed on all uplinks of a rack. */
  @ParameterizedTest
  @EnumSource(names = {"FLOW", "PACKET"})
  void noGrantOfABlackholeFillsItsReplacements(SamplingMode mode) {
    fabric = new RandomFabric(createRandom(5), 0.76);
    run = new DrainRun(fabric, createRandom(-5), mode);
    run.updateRoutes();
    run.runWindows(30);
    run.blackhole = fabric.cables.get(28);

    for (int windowCount : new int[] {8, 24, 100}) {
      run.runWindows(windowCount);
      assertHarmfulRequestsRefused(Stream.of(run.blackhole));
    }
  }

  @Test
  void noGrantOfABlackholeFillsItsReplacementsAfterAnInventoryWithoutItsRacksUplinks() {
    omitCablesDuringBlackhole(0.76, 28, 29, 30);

    assertHarmfulRequestsRefused(Stream.of(run.blackhole));
  }

  @Test
  void noGrantOfABlackholeFillsItsReplacementsAfterAnInventoryWithoutThem() {
    omitCablesDuringBlackhole(0.7, 29, 30);

    assertHarmfulRequestsRefused(Stream.of(run.blackhole));
  }

  @Test
  void grantsTheSafeDrainOfABlackholeAfterAReplacementIsAdded() {
    omitCablesDuringBlackhole(0.4, 29);

    Drain drain = run.requestDrain(run.blackhole);

    assertThat(drain.state()).as(drain.detail()).isEqualTo(Drain.State.GRANTED);
  }

  /** Cables 28 to 30 are the uplinks of one rack, and the first is the blackhole. */
  private void omitCablesDuringBlackhole(double maxUtilization, int... cableIndexes) {
    fabric = new RandomFabric(createRandom(5), maxUtilization);
    run = new DrainRun(fabric, createRandom(-5), SamplingMode.PACKET);
    run.updateRoutes();
    run.runWindows(30);
    run.blackhole = fabric.cables.get(28);
    run.runWindows(10);
    List<Cable> allCables = List.copyOf(fabric.cables);
    IntStream.of(cableIndexes).mapToObj(allCables::get).forEach(fabric.cables::remove);
    // Rebuilds the inventory from fabric.cables.
    run.renameHosts("");
    fabric.cables.clear();
    fabric.cables.addAll(allCables);
    run.runWindows(2);
    run.renameHosts("");
    run.runWindows(24);
  }

  @Test
  void grantsTheSafeDrainOfABlackholeUnderPacketSampling() {
    fabric = new RandomFabric(createRandom(5), 0.5);
    run = new DrainRun(fabric, createRandom(-5), SamplingMode.PACKET);
    run.updateRoutes();
    run.runWindows(30);
    run.blackhole = fabric.cables.get(28);
    run.runWindows(40);

    Drain drain = run.requestDrain(run.blackhole);

    assertThat(findHarm(run.blackhole, 0.8)).isEmpty();
    assertThat(drain.state()).as(drain.detail()).isEqualTo(Drain.State.GRANTED);
  }

  /** Of a bundle's three members, the first is a blackhole and the second is in maintenance. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noGrantLeavesABundleOnlyItsBlackholeDuringAMaintenance(boolean isScheduled) {
    startRun(4, 0.1, new RandomFabric.Cabling(3, false));
    List<Cable> members =
        fabric.racks.stream()
            .flatMap(rack -> rack.trunks.stream())
            .filter(trunk -> trunk.upper.tier > 1 && trunk.cables.size() == 3)
            .findFirst()
            .orElseThrow()
            .cables;
    run.runWindows(14);
    run.blackhole = members.getFirst();
    run.runWindows(12);
    if (isScheduled) {
      run.scheduleMaintenance(members.get(1).id());
    } else {
      run.startMaintenance(members.get(1).id(), null);
    }

    Drain drain = run.requestDrain(members.getLast());

    assertThat(drain.state()).as(drain.detail()).isEqualTo(Drain.State.REFUSED);
    assertThat(drain.detail()).contains("its impaired sibling " + run.blackhole.id());
  }

  /** The blackhole is one of a bundle's two members, and is never shut down. */
  @Test
  void noGrantLeavesABundleOnlyAMaintainedBlackholeUnderPacketSampling() {
    fabric = new RandomFabric(createRandom(4), 0.1);
    run = new DrainRun(fabric, createRandom(-4), SamplingMode.PACKET);
    run.updateRoutes();
    List<Cable> members =
        fabric.racks.stream()
            .flatMap(rack -> rack.trunks.stream())
            .filter(trunk -> trunk.upper.tier > 1 && trunk.cables.size() == 2)
            .findFirst()
            .orElseThrow()
            .cables;
    run.runWindows(14);
    run.blackhole = members.getFirst();
    run.runWindows(12);
    run.startMaintenance(run.blackhole.id(), null);
    run.runWindows(12);

    assertRefused(members.getLast());
  }

  private void startRun(int seed, double maxUtilization, RandomFabric.Cabling cabling) {
    random = createRandom(seed);
    fabric = new RandomFabric(random, maxUtilization, cabling);
    run = new DrainRun(fabric, createRandom(-seed), SamplingMode.FLOW);
    run.updateRoutes();
  }

  private void assertHarmfulRequestsRefused(Stream<Cable> cables) {
    assertThat(cables.filter(cable -> !findHarm(cable, 1).isEmpty()))
        .isNotEmpty()
        .allSatisfy(this::assertRefused);
  }

  private void assertRefused(Cable cable) {
    Drain drain = run.requestDrain(cable);
    assertThat(drain.state())
        .as("%s: %s", findHarm(cable, 1), drain.detail())
        .isEqualTo(Drain.State.REFUSED);
  }

  private static List<Trunk> listOtherTrunks(Node node, Trunk own) {
    return node.trunks.stream().filter(trunk -> trunk != own).toList();
  }

  /** All but the first member of a bundle are down, and no record shows it. */
  private void assertNoHarmBesideUnreportedMembers(
      int seed, Function<Trunk, List<Trunk>> listBundles) {
    random = createRandom(seed);
    fabric = new RandomFabric(random, 0.6);
    run = new DrainRun(fabric, createRandom(-seed), SamplingMode.FLOW);
    run.reportsMembers = false;
    run.updateRoutes();
    run.runWindows(12);
    int requestCount = 0;
    for (Cable cable : fabric.cables) {
      for (Trunk trunk : listBundles.apply(cable.trunk())) {
        run.downCables.clear();
        run.downCables.addAll(trunk.cables.subList(1, trunk.cables.size()));
        if (trunk.cables.size() > 1
            && cable.equals(cable.trunk().cables.getFirst())
            && !findHarm(cable, 1).isEmpty()) {
          assertRefused(cable);
          requestCount++;
        }
      }
    }
    assertThat(requestCount).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"FLOW", "PACKET"})
  void grantsTheSafeRequestsOfHealthyFabrics(SamplingMode mode) {
    List<Drain> safeRequests = new ArrayList<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT / 4; seed++) {
      random = createRandom(seed);
      fabric = new RandomFabric(random, 0.4);
      run = new DrainRun(fabric, createRandom(-seed), mode);
      run.updateRoutes();
      run.runWindows(12);
      for (int request = 0; request < REQUEST_COUNT; request++) {
        Cable cable = selectElement(fabric.cables);
        Drain drain = run.requestDrain(cable);
        run.log.releaseDrain(new Command.ReleaseDrain(drain.id(), run.getTimeMs()));
        // A switch has at most two cables within its tier, and must keep two.
        if (cable.trunk().lower.tier < cable.trunk().upper.tier && findHarm(cable, 0.7).isEmpty()) {
          safeRequests.add(drain);
        }
      }
    }

    assertThat(safeRequests).hasSizeGreaterThan(50);
    assertThat(safeRequests)
        .filteredOn(drain -> drain.state() != Drain.State.GRANTED)
        .map(Drain::detail)
        .hasSizeLessThanOrEqualTo(safeRequests.size() / 20);
  }

  @Test
  void endsTheWaitForTheExportersAlthoughWindowsKeepLosingMessages() {
    startRun(4, 0.1, new RandomFabric.Cabling(2, false));
    for (int period = 0; period < 2; period++) {
      run.runWindows(8);
      run.messageLossRate = 0.3;
      run.runWindows(1);
      run.messageLossRate = 0;
    }

    run.runWindows(6);

    assertThat(run.listSafeCables()).isNotEmpty();
  }

  /** The first draws of {@link Random} are alike for small seeds. */
  private static Random createRandom(int seed) {
    return new Random(new Random(seed).nextLong());
  }

  private void addStandingConditions(Node focus) {
    run.reportsMembers = random.nextInt(4) > 0;
    if (random.nextInt(3) == 0) {
      run.burstPeriods.put(focus, 2 + random.nextInt(11));
    }
    switch (random.nextInt(8)) {
      case 0 -> {
        run.unstatedNodes.add(focus);
        focus.trunks.stream().map(trunk -> trunk.lower).forEach(run.unstatedNodes::add);
      }
      case 1, 2 ->
          fabric.hosts.stream().filter(_ -> random.nextInt(3) > 0).forEach(run.unstatedNodes::add);
      default -> {}
    }
    // A dead member must show in some record.
    for (Cable cable : fabric.cables) {
      Node lower = cable.trunk().lower;
      boolean hasSibling = lower.tier == 0 ? lower.portCount > 1 : cable.trunk().cables.size() > 1;
      if (run.reportsMembers
          && lower.tier <= 1
          && hasSibling
          && random.nextInt(8) == 0
          && findHarm(cable, 0.9).isEmpty()
          && !cable
              .trunk()
              .listWorkingCables(run.downCables)
              .equals(lower.tier == 0 ? List.of() : List.of(cable))) {
        run.downCables.add(cable);
      }
    }
  }

  /** Most requests are near one rack, where the grants affect each other. */
  private Cable selectCable(Node focus) {
    Node neighbor = selectElement(focus.trunks).getPeer(focus);
    return switch (random.nextInt(5)) {
      case 0 -> selectElement(fabric.cables);
      case 1, 2 -> selectElement(selectElement(neighbor.trunks).cables);
      default -> selectElement(selectElement(focus.trunks).cables);
    };
  }

  private void useGrant(Cable cable) {
    int choice = random.nextInt(8);
    if (choice < 4 && run.downCables.add(cable)) {
      run.updateRoutes();
      if (choice == 0) {
        // A flap takes the drain to its end, and the grant stays valid.
        run.runWindows(5);
        run.downCables.remove(cable);
        run.updateRoutes();
        run.runWindows(24);
      }
    }
  }

  private void addEvent(Node focus) {
    switch (random.nextInt(4)) {
      case 0 -> run.markRoutesUnknown(selectElement(fabric.racks));
      case 1 -> run.startMaintenance(null, selectElement(fabric.racks).name);
      case 2 -> {
        Cable cable = selectCable(focus);
        if (findHarm(cable, 0.9).isEmpty()) {
          maintainedCables.add(cable);
          run.startMaintenance(cable.id(), null);
        }
      }
      default -> {
        run.downCables.addAll(grantedCables);
        run.updateRoutes();
        run.runWindows(4);
        run.clockOffsetMs += 900_000;
        run.renameHosts("." + run.getTimeMs());
      }
    }
    run.runWindows(1);
  }

  /**
   * Returns what the loss of {@code cable} does after that of the granted links, with and without
   * those in maintenance.
   */
  private List<String> findHarm(Cable cable, double maxUtilization) {
    List<String> harms = new ArrayList<>();
    for (Set<Cable> otherCables : List.of(Set.<Cable>of(), maintainedCables)) {
      Set<Cable> downCables = new HashSet<>(run.downCables);
      downCables.addAll(grantedCables);
      downCables.addAll(otherCables);
      Loads before = fabric.computeLoads(downCables);
      downCables.add(cable);
      Loads after = fabric.computeLoads(downCables);
      if (after.lostDemands().size() > before.lostDemands().size()) {
        harms.add("hosts are disconnected");
      }
      after
          .utilizations()
          .forEach(
              (channel, utilization) -> {
                double earlier = before.utilizations().getOrDefault(channel, 0.0);
                if (utilization > Math.max(maxUtilization, earlier + 1e-6)) {
                  harms.add(
                      "%s from %s to %s goes from %.2f to %.2f"
                          .formatted(
                              channel.cable().id(),
                              channel.sender().name,
                              channel.cable().trunk().getPeer(channel.sender()).name,
                              earlier,
                              utilization));
                }
              });
    }
    return harms;
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
