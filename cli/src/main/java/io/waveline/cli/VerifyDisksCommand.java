package io.waveline.cli;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import io.waveline.server.http.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;

@Command(
    name = "verify",
    description =
        "Has each analyzer read all its files and repair damaged ones. Run it before you replace a disk or remove a member; it exits with 1 if a disk could not be verified.")
final class VerifyDisksCommand implements Callable<Integer> {
  private static final Duration POLL_PERIOD = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  record Result(int id, boolean verified, @Nullable String error) {}

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Option(
      names = "--except",
      split = ",",
      paramLabel = "ID",
      description = "Leaves out these members, such as the one whose disk you will replace.")
  private List<Integer> excludedIds = List.of();

  @Option(
      names = "--timeout-s",
      defaultValue = "60",
      paramLabel = "SECONDS",
      description =
          "How long to wait for a member that is down or unready, as during a repair (default: ${DEFAULT-VALUE}). Reading has no limit.")
  private int timeoutS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutS < 1) {
      throw new InvalidInputException("--timeout-s must be at least 1, got " + timeoutS);
    }
    try (ClusterClient client = cluster.openClient(Permission.WRITE);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Result>> tasks =
          selectMembers(client).stream()
              .<Callable<Result>>map(member -> () -> verifyDisk(client, member))
              .toList();
      List<Result> results = executor.invokeAll(tasks).stream().map(Future::resultNow).toList();
      output.printRows(
          spec.commandLine().getOut(),
          results,
          List.of("ID", "DISK"),
          result ->
              List.of(
                  result.id(), result.verified() ? "verified" : "NOT verified: " + result.error()));
      return results.stream().allMatch(Result::verified) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private List<ClusterStatus.Node> selectMembers(ClusterClient client) throws IOException {
    List<ClusterStatus.Node> members =
        client.getJson("/api/v1/cluster", ClusterStatus.class).nodes();
    for (int id : excludedIds) {
      if (members.stream().noneMatch(member -> member.id() == id)) {
        throw new InvalidInputException("--except: no member has id " + id);
      }
    }
    List<ClusterStatus.Node> selected =
        members.stream().filter(member -> !excludedIds.contains(member.id())).toList();
    if (selected.isEmpty()) {
      throw new InvalidInputException("--except lists every member, so no other disk has the data");
    }
    return selected;
  }

  private Result verifyDisk(ClusterClient client, ClusterStatus.Node member)
      throws InterruptedException {
    String path =
        "/api/v1/node/verify?request_id=" + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    long lastResponseNs = System.nanoTime();
    while (true) {
      try {
        byte[] body = client.sendToNode("POST", member.httpUrl(), path, REQUEST_TIMEOUT);
        if (Json.MAPPER.readTree(body).path("verified").asBoolean()) {
          return new Result(member.id(), /* verified= */ true, null);
        }
        lastResponseNs = System.nanoTime();
      } catch (InvalidInputException | JacksonException refusal) {
        return new Result(member.id(), /* verified= */ false, refusal.getMessage());
      } catch (IOException failure) {
        if (System.nanoTime() - lastResponseNs > TimeUnit.SECONDS.toNanos(timeoutS)) {
          return new Result(member.id(), /* verified= */ false, failure.getMessage());
        }
      }
      Thread.sleep(POLL_PERIOD);
    }
  }
}
