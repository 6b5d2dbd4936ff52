package io.waveline.checker;

import io.waveline.checker.DrainRules.Answer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Requests drains of all uplinks of two racks at once, each through a random node. */
final class DrainOperator {
  private static final long WARM_UP_MS = 45_000;
  private static final long ROUND_INTERVAL_MS = 5000;
  private static final int ROUNDS_PER_GROUP = 2;
  private static final int TIMEOUT_SECONDS = 30;

  private record Response(int status, JsonNode body) {}

  private final History history;
  private final ApiClient api;

  DrainOperator(History history, ApiClient api) {
    this.history = history;
    this.api = api;
  }

  /** A group's grants are released after its last round, so later rounds test that they last. */
  void requestDrains(long seed) throws IOException, InterruptedException {
    Workload workload = history.workload;
    String budget = "{\"revision\":0,\"grants_per_hour\":" + DrainRules.GRANTS_PER_HOUR + "}";
    Response confirmation = sendRequest("PUT", "/api/v1/drain-budget", budget);
    if (confirmation.status() != 200) {
      throw new IOException("the drain budget was refused: " + confirmation);
    }
    Thread.sleep(Math.max(0, workload.startMs + WARM_UP_MS - System.currentTimeMillis()));
    SplittableRandom random = new SplittableRandom(seed);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int group = 0; System.currentTimeMillis() < workload.endMs - 60_000; group++) {
        int[] racks = random.ints(0, workload.fabric.rackCount()).distinct().limit(2).toArray();
        List<Answer> answers = new ArrayList<>();
        for (int round = 0; round < ROUNDS_PER_GROUP; round++) {
          List<Callable<Answer>> requests = new ArrayList<>();
          for (int rack : racks) {
            requests.addAll(createRequests(group, round, rack));
          }
          for (Future<Answer> future : executor.invokeAll(requests)) {
            answers.add(future.get());
            history.drainAnswers.add(answers.getLast());
          }
          Thread.sleep(ROUND_INTERVAL_MS);
        }
        for (Answer answer : answers) {
          releaseDrain(answer);
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  private Answer requestDrain(int group, int round, int rack, int spine)
      throws IOException, InterruptedException {
    String id = "D%d-%d-%d-%d".formatted(group, round, rack, spine);
    String link = Fabric.getLinkId(history.workload.fabric.getUplink(rack, spine));
    String body =
        ApiClient.JSON.writeValueAsString(Map.of("id", id, "link", link, "reason", "check"));
    Response response = sendRequest("POST", DrainRules.PATH, body);
    if (response.status() != 200 && response.status() != 409) {
      throw new IOException("drain " + id + " got " + response);
    }
    return new Answer(id, group, rack, spine, response.status() == 200, response.body());
  }

  private List<Callable<Answer>> createRequests(int group, int round, int rack) {
    return IntStream.range(0, Fabric.SPINE_COUNT)
        .<Callable<Answer>>mapToObj(spine -> () -> requestDrain(group, round, rack, spine))
        .toList();
  }

  private void releaseDrain(Answer answer) throws InterruptedException {
    Response response = sendRequest("DELETE", DrainRules.PATH + "/" + answer.id(), "");
    if (answer.isGranted() && response.status() != 200) {
      history.eventLog.recordViolation(
          "drain", "the release of the granted drain %s got %s".formatted(answer.id(), response));
    }
  }

  /** Repeats the request on random nodes until one answers with another status than 503. */
  private Response sendRequest(String method, String path, String body)
      throws InterruptedException {
    while (true) {
      String node = history.nodes.get(ThreadLocalRandom.current().nextInt(history.nodes.size()));
      try {
        String text = api.sendRequest(method, node + path, body, TIMEOUT_SECONDS);
        return new Response(200, ApiClient.JSON.readTree(text));
      } catch (IOException e) {
        if (e instanceof ApiClient.StatusException answer && answer.status != 503) {
          return new Response(answer.status, ApiClient.JSON.readTree(answer.body));
        }
        Thread.sleep(250);
      }
    }
  }
}
