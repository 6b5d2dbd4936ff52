package io.waveline.server;

import static io.waveline.server.TestCluster.raise;
import static io.waveline.server.TestCluster.recover;
import static io.waveline.server.TwoPodCluster.formatRoute;
import static io.waveline.server.TwoPodCluster.getStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.Symptom;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class PathsApiTest {
  private static final String HOSTS = "?source=web&destination=db";

  @AutoClose private TwoPodCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TwoPodCluster(directory, 1);
  }

  @Test
  void listsEveryCableOfBothDirectionsWithItsShares() throws Exception {
    cluster.sendRoutes(3, formatRoute(2, "spine", "10.0.2.0/24", "4"));
    cluster.publishWindow(0);

    assertThat(cluster.getLines("paths?source=10.0.0.1&destination=db.example.org:5432"))
        .map(
            link ->
                "%s %s %s %s"
                    .formatted(
                        link.get("hop"),
                        link.get("link").asString(),
                        link.get("forward_share"),
                        link.get("reverse_share")))
        .containsExactlyInAnyOrder(
            "1 web0 0.5 0.5",
            "1 web1 0.5 0.5",
            "2 rack0 0.5 0.5",
            "2 rack1 0.5 0.5",
            "3 up0 1.0 0.25",
            "3 up1 0.0 0.75",
            "4 down0 1.0 1.0",
            "5 member0 0.5 0.5",
            "5 member1 0.5 0.5",
            "6 db0 1.0 1.0");
    assertThat(getConclusion(0)).startsWith("no_fault: No sign of it: all 10 links");
    assertThat(cluster.getLines("paths?source=db&destination=10.0.2.7")).isEmpty();

    cluster.publishWindow(1);
    cluster.publishWindow(2);
    assertThat(cluster.getLines("paths?source=web&destination=10.0.1.1").toString())
        .doesNotContain("down1");
    assertThat(cluster.getLines("paths?source=web&destination=10.0.2.7").toString())
        .contains("down1");
    assertThat(cluster.getLines("paths" + HOSTS)).hasSize(11);
  }

  @Test
  void listsTheLinksOfARouteToAPartOfAHostsPrefix() throws Exception {
    cluster.sendRoutes(2, formatRoute(1, "spine", "10.0.2.96/28", "4"));
    cluster.publishWindow(0, raise("down1"));
    cluster.publishWindow(1);

    assertThat(cluster.getLines("paths" + HOSTS))
        .map(link -> link.get("link").asString() + " " + link.get("forward_share"))
        .contains("down0 0.75", "down1 0.25");
    assertThat(getConclusion(1)).startsWith("fault");
    assertThat(cluster.getLines("paths?source=web&destination=10.0.2.7").toString())
        .doesNotContain("down1");
  }

  @Test
  void refusesAHostWhoseAddressesAllBelongToOtherHosts() throws Exception {
    cluster.setInventory(
        TwoPodCluster.DEVICES + "covered,host,west,10.0.0.0/31,,,,\nother,host,west,10.0.0.0,,,,\n",
        TwoPodCluster.LINKS + "covered0,covered,1,tor0,101,25,,\nother0,other,1,tor0,102,25,,\n");
    cluster.sendRoutes(1);
    cluster.publishWindow(0);

    assertError("?source=db&destination=covered", 400, "destination 'covered' has no address");
    assertThat(
            cluster
                .nodes
                .get("/api/v1/trace?source=covered&destination=db&source_port=1&destination_port=2")
                .body())
        .contains("source 'covered' has no address");
  }

  @Test
  void reportsAnAlarmAtItsTimeAndFromItsOnset() throws Exception {
    cluster.sendRoutes(4);
    cluster.publishWindow(0, raise("down1"));
    cluster.publishWindow(1);
    cluster.publishWindow(2, raise("up1").withSymptom(Symptom.LOSS, getStartMs(1)));
    cluster.publishWindow(3, recover("up1"));

    assertThat(getConclusion(0)).startsWith("no_fault");
    assertThat(getConclusion(1)).startsWith("fault").contains("got an alarm 10 s later");
    assertThat(listUnhealthyLinks(2)).containsExactly("up1 alarm");
    assertThat(getConclusion(2))
        .isEqualTo(
            "fault: Probably: link up1, which carries 75% of the flows from db to web, had an alarm.");
    assertThat(getConclusion(3)).startsWith("no_fault");
  }

  @Test
  void followsACableThatGetsAnotherIdBetweenTheOnsetAndTheAlarm() throws Exception {
    cluster.sendRoutes(4);
    cluster.publishWindow(0);
    cluster.publishWindow(1);
    // No route uses the cable that was down1.
    cluster.setLinks(
        TwoPodCluster.LINKS
            .replace("down1,", "swapped,")
            .replace("up1,", "down1,")
            .replace("swapped,", "up1,"));
    cluster.publishWindow(2, raise("up1").withSymptom(Symptom.LOSS, getStartMs(0)));
    cluster.publishWindow(3, raise("down1").withSymptom(Symptom.LOSS, getStartMs(1)));

    assertThat(getConclusion(0)).startsWith("no_fault");
    assertThat(getConclusion(1)).startsWith("fault: Probably: link up1,");
  }

  @Test
  void blamesNoCableForTheAlarmOfAnAddedOneThatTakesItsId() throws Exception {
    cluster.sendRoutes(4);
    cluster.publishWindow(0);
    cluster.setLinks(TwoPodCluster.LINKS.replace("up1,agg0,2,spine,2", "up1,agg1,3,spine,5"));
    cluster.publishWindow(1, raise("up1").withSymptom(Symptom.LOSS, getStartMs(0)));

    assertThat(getConclusion(0)).startsWith("no_fault");
  }

  @Test
  void callsNoLinkHealthyThatItCannotJudge() throws Exception {
    cluster.sendRoutes(
        20,
        formatRoute(8, "agg1", "10.0.0.0/8", ""),
        formatRoute(9, "agg1", "10.0.0.0/8", "1"),
        formatRoute(10, "agg1", "10.0.0.0/8", "500"),
        "{\"time_ms\":%d,\"device\":\"tor2\",\"unknown\":true}".formatted(getStartMs(11)));
    cluster.nodes.publishWindow(0, cluster.createDetails("member1"));
    cluster.nodes.send(
        "POST",
        "/api/v1/maintenance",
        "{\"device\":\"tor0\",\"reason\":\"upgrade\",\"duration_ms\":5000}");
    cluster.publishWindow(1);
    cluster.publishGap(2, 8);
    for (int window = 8; window < 12; window++) {
      cluster.publishWindow(window);
    }

    assertThat(listUnhealthyLinks(0)).containsExactly("member1 unknown");
    assertThat(getConclusion(0)).startsWith("unknown").contains("1 of the 10 links");
    assertThat(listUnhealthyLinks(1)).containsExactly("web0 maintenance", "rack0 maintenance");
    assertThat(getConclusion(1)).startsWith("unknown");
    assertThat(listUnhealthyLinks(5)).hasSize(10).allMatch(link -> link.endsWith("unknown"));
    assertThat(getConclusion(8))
        .startsWith("no_route")
        .contains("switch agg1 has no route to 10.0.1.1");
    assertThat(getConclusion(9)).startsWith("no_route").contains("form a loop");
    assertThat(listUnhealthyLinks(11))
        .containsExactly("member0 unknown", "member1 unknown", "db0 unknown");
    assertThat(getConclusion(11))
        .startsWith("unknown")
        .contains("route of switch tor2 to 10.0.0.1 is unknown");
  }

  @Test
  void namesTheCauseOfAnInvalidRequest() throws Exception {
    assertError(HOSTS, 404, "no window is published yet");
    cluster.sendRoutes(1);
    cluster.publishWindow(0);

    assertError("?source=web", 400, "the parameter destination is required");
    assertError("?source=web&destination=10.7.7.7", 400, "destination must be the name or address");
    assertError("?source=spine&destination=db", 400, "got 'spine', which is a switch");
    assertError(HOSTS + "&time_ms=noon", 400, "time_ms must be an integer");
    assertError(HOSTS + "&time_ms=" + (getStartMs(0) - 1), 404, "before the retained history");
    assertError(HOSTS + "&time_ms=" + getStartMs(7), 404, "is not published yet");
    assertThat(cluster.getLines("paths" + HOSTS + "&time_ms=" + getStartMs(3))).hasSize(10);
  }

  private void assertError(String query, int status, String message) throws Exception {
    HttpResponse<String> response = cluster.nodes.get("/api/v1/paths" + query);
    assertThat(response.body()).contains(message);
    assertThat(response.statusCode()).isEqualTo(status);
  }

  private List<String> listUnhealthyLinks(int window) throws Exception {
    return cluster.getLines("paths" + HOSTS + "&time_ms=" + getStartMs(window)).stream()
        .map(link -> link.get("link").asString() + " " + link.get("state").asString())
        .filter(link -> !link.endsWith(" healthy"))
        .toList();
  }

  private String getConclusion(int window) throws Exception {
    JsonNode report =
        cluster.getLines("paths/report" + HOSTS + "&time_ms=" + getStartMs(window)).getFirst();
    return report.get("conclusion").asString() + ": " + report.get("summary").asString();
  }
}
