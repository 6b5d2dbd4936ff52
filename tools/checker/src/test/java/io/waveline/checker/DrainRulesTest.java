package io.waveline.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.checker.DrainRules.Answer;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class DrainRulesTest {
  private final PrintWriter output = new PrintWriter(Writer.nullWriter());
  private final History history =
      new History(
          new Workload(new Fabric(32, 1), 1, 0, 10_000, 5000, 20_000),
          List.of("a"),
          false,
          new EventLog(output, output));
  private final List<JsonNode> served = new ArrayList<>();

  private ObjectNode addAnswer(int group, int rack, int spine, boolean isGranted) {
    String id = "D" + served.size();
    ObjectNode drain = ApiClient.JSON.createObjectNode().put("id", id);
    drain.put("state", isGranted ? "granted" : "refused").putArray("regions").add("region0");
    if (isGranted) {
      drain.put("granted_ms", 1000L * group);
    }
    history.drainAnswers.add(new Answer(id, group, rack, spine, isGranted, drain.deepCopy()));
    served.add(drain);
    return drain;
  }

  private void useWholeBudget() {
    for (int group = 0; group < DrainRules.GRANTS_PER_HOUR / 2; group++) {
      addAnswer(group, 0, 1, true);
      addAnswer(group, 0, 2, true);
      addAnswer(group, 0, 3, false);
    }
  }

  private List<String> checkHistory() {
    DrainRules.checkAnswers(history);
    DrainRules.checkServedDrains(history, "a", served);
    return history.eventLog.getViolations();
  }

  @Test
  void acceptsTheWholeBudgetAndAGrantAnHourLater() {
    useWholeBudget();
    addAnswer(3600, 0, 1, true);
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void detectsAGrantBeyondTheBudget() {
    useWholeBudget();
    addAnswer(3599, 0, 1, true);
    assertThat(checkHistory()).containsExactly("drain: the budget of \"region0\" is exceeded");
  }

  @Test
  void detectsThreeGrantsOnOneRackTwoOnOneLinkAndDisconnectedRacks() {
    List.of(0, 1, 2).forEach(spine -> addAnswer(0, 0, spine, true));
    List.of(1, 1).forEach(spine -> addAnswer(1, 0, spine, true));
    List.of(0, 1, 2, 3).forEach(spine -> addAnswer(2, spine / 2, spine, true));
    assertThat(checkHistory())
        .containsExactly(
            "drain: granted together: [D0, D1, D2]",
            "drain: granted together: [D3, D4]",
            "drain: granted together: [D5, D6, D7, D8]");
  }

  @Test
  void detectsALostGrantAndAGrantAfterARefusal() {
    addAnswer(0, 0, 1, true);
    addAnswer(0, 0, 2, false).put("granted_ms", 5);
    served.removeFirst();
    assertThat(checkHistory()).hasSize(2).allMatch(text -> text.startsWith("drain: a serves"));
  }

  @Test
  void detectsARunWithoutAGrant() {
    addAnswer(0, 0, 1, false);
    assertThat(checkHistory()).containsExactly("drain: no drain was granted");
  }
}
