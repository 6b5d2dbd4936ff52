package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Simulated nodes that replicate a list of numbers. It fails as soon as two of them, or two
 * processes of one, disagree on any element.
 */
public class ControlCluster {
  /** A running process. */
  public record Node(ControlLog<Integer> log, PeerMessenger messenger, List<Long> values) {}

  static final int ANALYSIS_VERSION = 8;

  public final Simulation simulation;
  private final List<Member> founders;
  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final List<Long> committedValues = new ArrayList<>();
  private final Set<Long> distinctValues = new HashSet<>();
  private long lastValue;

  /** Whether a starting node is asked to found the cluster. It ends when one has been ready. */
  boolean isFoundingRequested = true;

  public ControlCluster(long seed, int founderCount) {
    simulation = new Simulation(seed);
    founders = IntStream.range(0, founderCount).mapToObj(ControlCluster::createMember).toList();
  }

  public static ControlCluster startReady(long seed, int founderCount) {
    ControlCluster cluster = new ControlCluster(seed, founderCount);
    cluster.startFounders();
    return cluster;
  }

  protected void startFounders() {
    founders.forEach(founder -> startNode(founder.id()));
    waitUntilReady();
  }

  /** Starts the copy stores of a new process. Promotions need one, so the default is empty. */
  protected void onNodeStarted(Environment environment, Node node) throws IOException {
    node.log().addCopyStore(onFinished -> onFinished.accept(true));
  }

  static ControlConfig createConfig(String clusterId, Member localMember, List<Member> members) {
    return new ControlConfig(clusterId, localMember, members, ANALYSIS_VERSION);
  }

  public static Member createMember(int id) {
    String host = getHost(id);
    return new Member(
        id, "zone", new Endpoint(host, 1), new Endpoint(host, 2), new Endpoint(host, 3));
  }

  public static String getHost(int id) {
    return "node" + id;
  }

  public SimulatedMachine getMachine(int id) {
    return simulation.getMachine(getHost(id));
  }

  public Node getNode(int id) {
    return nodes.get(id);
  }

  public List<Node> getRunningNodes() {
    nodes.keySet().removeIf(id -> !getMachine(id).isRunning());
    return List.copyOf(nodes.values());
  }

  public void startNode(int id) {
    startNode(createConfig("test", createMember(id), founders));
  }

  public void startNode(int id, List<Integer> configuredIds) {
    startNode(
        createConfig(
            "test",
            createMember(id),
            configuredIds.stream().map(ControlCluster::createMember).toList()));
  }

  /** Starts a node whose configuration lists the members and itself, and waits until it votes. */
  public void addVoter(int id) {
    ControlLog<Integer> leader = getNode(getLeaderId()).log();
    startNode(
        id, Stream.concat(leader.getMembers().stream().map(Member::id), Stream.of(id)).toList());
    leader.addMember(createMember(id), () -> {}, _ -> {});
    waitUntil(() -> leader.isVoter(id));
    waitUntilReady();
  }

  public void startNode(ControlConfig config) {
    Member member = config.localMember();
    Endpoint address = member.peerAddress();
    Environment environment = simulation.getMachine(address.host()).start();
    NumberList state = new NumberList();
    try {
      PeerMessenger messenger =
          new PeerMessenger(environment, config.clusterId(), member.id(), address, address);
      ControlLog<Integer> log = RaftControlLog.start(environment, config, messenger, state);
      if (isFoundingRequested) {
        log.requestFounding(ControlLog.NO_TIMEOUT);
        log.addListener(() -> isFoundingRequested &= !log.isReady());
      }
      Node node = new Node(log, messenger, state.values);
      onNodeStarted(environment, node);
      nodes.put(member.id(), node);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public void isolate(List<Integer> ids) {
    simulation.getNetwork().isolate(ids.stream().map(ControlCluster::getHost).toList());
  }

  public Optional<Node> findLeader() {
    return getRunningNodes().stream().filter(node -> node.log().isLeader()).findFirst();
  }

  public int getLeaderId() {
    waitUntil(() -> findLeader().isPresent());
    return findLeader().orElseThrow().log().getLocalMember().id();
  }

  public void waitUntil(BooleanSupplier condition) {
    long deadlineMs = simulation.getNowMs() + 60_000;
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getNowMs()).as("time without the condition").isLessThan(deadlineMs);
      simulation.runFor(20);
    }
  }

  /** Waits until there is a leader, and all running nodes are ready and have all values. */
  public void waitUntilReady() {
    waitUntil(
        () ->
            findLeader().isPresent()
                && getRunningNodes().stream()
                    .allMatch(
                        node -> node.log().isReady() && node.values().equals(committedValues)));
  }

  public byte[] createCommand() {
    return new BinaryWriter().writeLong(++lastValue).toByteArray();
  }

  /** Proposes a new value and returns whether its proposer saw it applied. */
  public boolean commitValue(int proposerId) {
    AtomicReference<Boolean> outcome = new AtomicReference<>();
    getNode(proposerId)
        .log()
        .propose(createCommand(), _ -> outcome.set(true), _ -> outcome.set(false));
    assertThat(simulation.runUntil(() -> outcome.get() != null, 10_000)).isTrue();
    return outcome.get();
  }

  public void commitValues(int proposerId, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(commitValue(proposerId)).isTrue();
    }
  }

  private final class NumberList implements StateMachine<Integer> {
    private final List<Long> values = new ArrayList<>();

    @Override
    public Integer apply(byte[] command) {
      appendValue(new BinaryReader(command).readLong());
      return values.size();
    }

    @Override
    public byte[] takeSnapshot() {
      return new BinaryWriter()
          .writeList(values, (value, writer) -> writer.writeLong(value))
          .toByteArray();
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      values.clear();
      new BinaryReader(snapshot).readList(BinaryReader::readLong).forEach(this::appendValue);
    }

    private void appendValue(long value) {
      if (values.size() == committedValues.size()) {
        if (!distinctValues.add(value)) {
          throw new AssertionError("value " + value + " was applied twice");
        }
        committedValues.add(value);
      }
      if (committedValues.get(values.size()) != value) {
        throw new AssertionError("nodes disagree on the value at index " + values.size());
      }
      values.add(value);
    }
  }
}
