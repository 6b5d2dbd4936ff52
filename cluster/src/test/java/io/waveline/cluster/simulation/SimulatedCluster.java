package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.FailingSteps;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.consensus.Member;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The machines of one run, and the records of what they did. */
final class SimulatedCluster {
  private static final long LARGE_BUFFER_BYTES = 64 << 20;

  /** Half of it holds a normal window of the smallest fabric, but not one of the surge. */
  private static final long SMALL_BUFFER_BYTES = 96 << 10;

  private static final Pattern SHED_WARNING = Pattern.compile("WARN window (\\d+) exceeds");

  final Simulation simulation;
  final Workload workload;

  /** The initial topology, and one to change to. */
  final List<EncodedTopology> topologies;

  /** The present members. */
  final List<AnalyzerHost> analyzers = new ArrayList<>();

  final List<RelayHost> relays = new ArrayList<>();
  final List<RouteFeedHost> routeFeeds;
  final Partitions network = new Partitions(this);
  final Publications publications = new Publications(this);
  final CommitProposals proposals = new CommitProposals();
  final Ledger ledger;
  final MaintenanceOperator maintenance = new MaintenanceOperator(this);
  final DrainOperator drains = new DrainOperator(this);
  final FailingSteps failingSteps;
  final Availability availability;

  /** Each analyzer's memory for messages. */
  final long maxBufferedBytes;

  final boolean erasureCoding;
  boolean copiesAcrossZones;
  LoadProfile load = LoadProfile.LIGHT;

  /** Whether the voters may differ from {@link #analyzers} by one. */
  boolean membershipChanging;

  /** Whether any fault has destroyed segments or made a node delete them. */
  boolean storageDamaged;

  /** Ends and restarts the process of a host. */
  Consumer<AnalyzerHost> onFatalStep;

  private final Set<Long> shedWindows = new HashSet<>();
  private final Consumer<String> traceSink;
  private int createdAnalyzerCount;

  SimulatedCluster(
      Simulation simulation,
      Workload workload,
      int analyzerCount,
      boolean hasNamedFeed,
      boolean usesReducers,
      Consumer<String> traceSink) {
    this.simulation = simulation;
    this.workload = workload;
    this.traceSink = traceSink;
    topologies =
        Stream.of(0, 1)
            .map(
                idleCount ->
                    workload.fabric.createTopology(
                        idleCount, hasNamedFeed ? RouteFeedHost.NAMED_FEED : ""))
            .map(EncodedTopology::of)
            .toList();
    maxBufferedBytes =
        simulation.getRandom().nextInt(6) == 0 && analyzerCount <= 25
            ? SMALL_BUFFER_BYTES
            : LARGE_BUFFER_BYTES;
    erasureCoding = analyzerCount >= 6 && simulation.getRandom().nextBoolean();
    ledger = new Ledger(this);
    failingSteps = new FailingSteps(simulation, usesReducers);
    availability = new Availability(this);
    for (int id = 0; id < analyzerCount; id++) {
      analyzers.add(createAnalyzer(id));
    }
    routeFeeds = RouteFeedHost.createFeeds(this);
    int relayCount = simulation.getRandom().nextInt(1, 4);
    for (int index = 0; index < relayCount; index++) {
      int share = index;
      relays.add(
          new RelayHost(
              this,
              simulation.getMachine("relay" + index),
              workload.messages.stream()
                  .filter(
                      message ->
                          message.rack() % relayCount == share
                              || isRedundantlyExported(message.rack()))
                  .toList()));
    }
  }

  /** Converts Unix milliseconds to milliseconds since the start of the run. */
  static long toRunTimeMs(long timeMs) {
    return timeMs - Simulation.START_WALL_CLOCK_MS;
  }

  /** Returns the true time in Unix milliseconds. */
  long getTimeMs() {
    return Simulation.START_WALL_CLOCK_MS + simulation.getNowMs();
  }

  /** Returns whether all relays send the rack's messages. */
  boolean isRedundantlyExported(int rack) {
    return rack % 5 == 4;
  }

  /** Returns whether the window may exceed an analyzer's memory, which then sheds the rest. */
  boolean mayExceedBuffer(long windowStartMs) {
    return maxBufferedBytes == SMALL_BUFFER_BYTES && workload.overlapsSurge(windowStartMs);
  }

  boolean wasShed(long windowStartMs) {
    return mayExceedBuffer(windowStartMs) && shedWindows.contains(windowStartMs);
  }

  /** Returns the analyzers of a zone, and the senders in its site. */
  List<SimulatedHost> listSiteHosts(int site) {
    List<SimulatedHost> hosts = new ArrayList<>();
    analyzers.stream()
        .filter(host -> host.member.id() % AnalyzerHost.ZONE_COUNT == site)
        .forEach(hosts::add);
    for (int index = site; index < getSenders().size(); index += AnalyzerHost.ZONE_COUNT) {
      hosts.add(getSenders().get(index));
    }
    return hosts;
  }

  List<Member> getMembers() {
    return analyzers.stream().map(host -> host.member).toList();
  }

  List<SenderHost> getSenders() {
    List<SenderHost> senders = new ArrayList<>(relays);
    senders.addAll(routeFeeds);
    return senders;
  }

  Optional<AnalyzerHost> findLeader() {
    return analyzers.stream()
        .filter(host -> host.isReady() && host.getAnalyzer().getControlLog().isLeader())
        .findFirst();
  }

  Optional<AnalyzerHost> findLocalizer() {
    return findLeader()
        .map(leader -> leader.getAnalyzer().getPipeline().getStatistics().localizerId())
        .flatMap(id -> analyzers.stream().filter(host -> host.member.id() == id).findFirst());
  }

  /** Returns an id that no member has had. */
  int getUnusedId() {
    return createdAnalyzerCount;
  }

  AnalyzerHost createAnalyzer(int id) {
    SimulatedMachine machine = simulation.getMachine("node" + createdAnalyzerCount++);
    RandomGenerator random = simulation.getRandom();
    machine.setComputeThreadCount(random.nextInt(4) == 0 ? 2 : 1);
    return new AnalyzerHost(this, machine, id);
  }

  void trace(String event) {
    if (event.startsWith("DEBUG ")) {
      proposals.acceptLogMessage(event);
      return;
    }
    Matcher shedWarning = SHED_WARNING.matcher(event);
    if (shedWarning.lookingAt()) {
      shedWindows.add(Long.parseLong(shedWarning.group(1)));
    }
    traceSink.accept("%7d %s".formatted(simulation.getNowMs(), event));
  }
}
