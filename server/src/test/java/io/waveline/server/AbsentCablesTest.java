package io.waveline.server;

import static io.waveline.server.TestCluster.FIRST_WINDOW_MS;
import static io.waveline.server.TestCluster.raise;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.drain.state.DrainRequest;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.Details;
import io.waveline.window.verdict.Findings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The members of a bundle have consecutive ids, and are identified by their ifindexes. */
@Tag("integration")
class AbsentCablesTest {
  private static final int IFINDEX = 12;

  @AutoClose private TestCluster cluster;
  private NodeAccess node;
  private int windowCount;
  private List<Integer> members = List.of();

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1, "").start(0);
    node = cluster.getNode(0);
    loadMembers(List.of(11, IFINDEX, 13, 14));
  }

  @Test
  void drainNamesOnlyItsCableWhileMembersLeaveAndReturn() throws Exception {
    requestDrain();
    Random random = new Random(1);

    for (int step = 0; step < 40; step++) {
      List<Integer> ifindexes = new ArrayList<>(List.of(11, IFINDEX, 13, 14));
      Collections.shuffle(ifindexes, random);
      ifindexes = ifindexes.subList(0, random.nextInt(5));
      int index = ifindexes.indexOf(IFINDEX);
      if (isRenumbering(ifindexes)) {
        continue;
      }
      loadMembers(ifindexes);

      DrainTarget target = query(state -> state.getDrains().findDrain("d").orElseThrow().target());
      Topology topology = node.loadTopology();
      assertThat(target.findLink(topology))
          .as("link in %s", ifindexes)
          .isEqualTo(topology.findLink("m" + index));
      assertThat(topology.findLink(target.link())).isEqualTo(topology.findLink("m" + index));
    }
  }

  /** The other members keep their ids, or else move up while the drained one is absent. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          m0,s0,11,s1,11 m2,s0,13,s1,13 | m0,s0,11,s1,11 m1,s0,12,s1,40 m2,s0,13,s1,13
          m0,s0,11,s1,11 m2,s0,13,s1,13 | m0,s0,11,s1,11 m1,s0,40,s1,12 m2,s0,13,s1,13
          m0,s0,11,s1,11 m2,s0,13,s1,13 | m0,s0,11,s1,11 m1,s0,40,s1,40 m2,s0,13,s1,13
          m0,s0,11,s1,11 m1,s0,13,s1,13 | m0,s0,11,s1,11 m1,s0,12,s1,40 m2,s0,13,s1,13
          m0,s0,11,s1,11 m1,s0,13,s1,13 | m0,s0,11,s1,11 m1,s0,40,s1,12 m2,s0,13,s1,13
          """)
  void drainFollowsACableThatReturnsOnAnotherPort(String absentRows, String returnedRows)
      throws Exception {
    requestDrain();
    loadRows(absentRows);

    loadRows(returnedRows);

    DrainTarget target = query(state -> state.getDrains().findDrain("d").orElseThrow().target());
    Topology topology = node.loadTopology();
    assertThat(target.link()).isEqualTo("m1");
    assertThat(target.findLink(topology)).isEqualTo(topology.findLink("m1"));
  }

  @Test
  void drainFollowsAMovedCableThatReturnsUnderAnotherId() throws Exception {
    String otherRows = "m0,s0,11,s1,11 m2,s0,13,s1,13";
    requestDrain();
    loadRows(otherRows);
    loadRows(otherRows + " m1,s0,40,s1,40");
    loadRows(otherRows);

    loadRows(otherRows + " m9,s0,40,s1,40");

    DrainTarget target = query(state -> state.getDrains().findDrain("d").orElseThrow().target());
    Topology topology = node.loadTopology();
    assertThat(target.findLink(topology))
        .as("link of the drain")
        .isEqualTo(topology.findLink("m9"));
  }

  @Test
  void maintenanceStaysWithACableWhoseIdIsTakenDuringItsAbsence() throws Exception {
    startMaintenance();

    loadMembers(List.of(11, 14));
    assertThat(listMaintainedLinks()).singleElement().asString().endsWith("(removed)");
    loadMembers(List.of(11, 13, 14));
    assertThat(listMaintainedLinks()).singleElement().asString().endsWith("(removed)");
    loadMembers(List.of(11, 13, IFINDEX, 14));
    assertThat(listMaintainedLinks()).containsExactly("m2");
    loadMembers(List.of(11, 13));
    loadMembers(List.of(11, 13, IFINDEX));
    assertThat(listMaintainedLinks()).containsExactly("m2");
    loadMembers(List.of(11, 13, 22));
    assertThat(listMaintainedLinks()).as("after a correction of its ports").containsExactly("m2");
  }

  @Test
  @ExpectedFailure(bug = "states-11", message = "maintenance of another cable")
  void maintenanceDoesNotPassToACableThatTakesAnUnusedId() throws Exception {
    startMaintenance();
    loadMembers(List.of(11));

    loadMembers(List.of(11, 13));

    assertThat(listMaintainedLinks()).as("maintenance of another cable").doesNotContain("m1");
  }

  @Test
  void mutesOutlastAnExchangeOfIdsThatNoWindowHad() throws Exception {
    cluster.publishWindow(windowCount++, raise("m0"), raise("m1"));
    for (String link : List.of("m0", "m1")) {
      cluster.send("POST", "/api/v1/links/" + link + "/supersede", "{\"comment\":\"known\"}");
    }
    putMembers(List.of(IFINDEX, 11, 13, 14));
    putMembers(List.of(11, IFINDEX, 13, 14));
    Findings findings =
        new Findings(List.of(), List.of(), List.of(), List.of(), List.of("m0", "m1"));

    cluster.publishWindow(
        windowCount++, new Details(List.of(), 30, 0, Details.NONE.diagnostics(), findings, null));

    assertThat(query(ClusterState::getMutedAlarms))
        .hasSize(2)
        .allMatch(muted -> muted.confirmationDeadlineMs() == null);
  }

  /** A member that leaves as an added one takes its id equals a correction of its ifindexes. */
  private boolean isRenumbering(List<Integer> ifindexes) {
    int index = members.indexOf(IFINDEX);
    return index >= 0
        && index < ifindexes.size()
        && !ifindexes.contains(IFINDEX)
        && !members.contains(ifindexes.get(index));
  }

  private void requestDrain() {
    Topology first = node.loadTopology();
    DrainTarget original = DrainTarget.of(first, first.findLink("m1"));
    node.commit(new Command.RequestDrain(new DrainRequest("d", original, "test", FIRST_WINDOW_MS)));
  }

  private void loadRows(String rows) throws Exception {
    String links = TestCluster.LINKS + rows.replace(" ", ",100\n") + ",100\n";
    assertThat(cluster.putTopology(TestCluster.DEVICES, links, 0).statusCode()).isEqualTo(200);
    cluster.publishWindow(windowCount++);
  }

  private void startMaintenance() {
    node.commit(
        new Command.StartMaintenance(
            new Maintenance(
                "M", "m1", null, null, "optics", FIRST_WINDOW_MS, FIRST_WINDOW_MS + 3_600_000)));
  }

  private List<String> listMaintainedLinks() {
    return query(
        state ->
            state.getMaintenance().listPeriods(state.getNextWindowStartMs()).stream()
                .map(Maintenance::link)
                .toList());
  }

  private <T> T query(Function<ClusterState, T> query) {
    return node.query(analyzer -> query.apply(analyzer.getState()));
  }

  private void loadMembers(List<Integer> ifindexes) throws Exception {
    putMembers(ifindexes);
    cluster.publishWindow(windowCount++);
  }

  private void putMembers(List<Integer> ifindexes) throws Exception {
    StringBuilder links = new StringBuilder(TestCluster.LINKS);
    for (int index = 0; index < ifindexes.size(); index++) {
      links.append("m%d,s0,%2$d,s1,%2$d,100\n".formatted(index, ifindexes.get(index)));
    }
    assertThat(cluster.putTopology(TestCluster.DEVICES, links.toString(), 0).statusCode())
        .isEqualTo(200);
    members = ifindexes;
  }
}
