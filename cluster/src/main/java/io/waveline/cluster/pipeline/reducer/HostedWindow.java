package io.waveline.cluster.pipeline.reducer;

import io.waveline.cluster.pipeline.checkpoint.ReducerCheckpoints;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.RequestControl;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.step.PartitionHost;
import io.waveline.detector.step.PartitionState;
import io.waveline.window.WindowContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A reducer's partitions during one window. It answers the localizer's requests in their order,
 * each as soon as the routes and the summary parts that it needs are there.
 */
final class HostedWindow {
  private record Request(TreeRequest content, Consumer<Optional<ReducerAnswer>> responder) {}

  private final NodeServices services;
  private final long attempt;
  private final boolean isLocalizerRemote;
  private final ReducerCheckpoints checkpoints;
  private final SummaryInbox inbox;
  private final long startMs;
  private final Deque<Request> queuedRequests = new ArrayDeque<>();
  private final List<Request> runningRequests = new ArrayList<>();

  private @Nullable PartitionHost host;

  /** The context with all routes, until {@link #host} has it. */
  private @Nullable WindowContext completeContext;

  private boolean hasAllRoutes;
  private boolean isRoundRunning;
  private boolean closed;

  HostedWindow(
      NodeServices services,
      Assignment assignment,
      ReducerCheckpoints checkpoints,
      SummaryInbox inbox,
      long startMs) {
    this.services = services;
    this.attempt = assignment.attempt();
    this.isLocalizerRemote = assignment.getLocalizer().id() != services.localId();
    this.checkpoints = checkpoints;
    this.inbox = inbox;
    this.startMs = startMs;
  }

  long getStartMs() {
    return startMs;
  }

  void loadPartitions(RequestControl control) {
    services.loadAttemptContext(
        attempt,
        startMs,
        startMs,
        context -> {
          if (!closed) {
            createHost(context, control);
            awaitAllRoutes(context);
            prefetchNextContext();
          }
        });
  }

  void addRequest(TreeRequest request, Consumer<Optional<ReducerAnswer>> responder) {
    queuedRequests.add(new Request(request, responder));
    startNextRequest();
  }

  boolean hasPendingRequest() {
    return !queuedRequests.isEmpty() || !runningRequests.isEmpty();
  }

  /** Starts the oldest request, if it has all of its inputs. */
  void startNextRequest() {
    PartitionHost partitions = host;
    while (partitions != null
        && !isRoundRunning
        && !queuedRequests.isEmpty()
        && hasInputs(queuedRequests.getFirst().content.control())) {
      Request request = queuedRequests.remove();
      runningRequests.add(request);
      if (request.content.type() == TreeRequest.Type.EXPORT_STATE) {
        exportStates(partitions, request);
      } else {
        runRound(partitions, request);
      }
    }
  }

  void close() {
    closed = true;
    runningRequests.addAll(queuedRequests);
    queuedRequests.clear();
    runningRequests.forEach(request -> request.responder.accept(Optional.empty()));
    runningRequests.clear();
    host = null;
  }

  private void createHost(WindowContext context, RequestControl control) {
    PartitionLayout layout = services.stepFactory().createLayout(context.topology());
    checkpoints.loadInput(
        context,
        layout,
        control.getCheckpointSource().toByteArray(),
        Set.copyOf(control.getPartitionsList()),
        states ->
            offload(
                () ->
                    services
                        .stepFactory()
                        .createPartitionHost(
                            context, layout, states.get(), services.getParallelism()),
                created -> {
                  host = created;
                  startNextRequest();
                }));
  }

  private void awaitAllRoutes(WindowContext partialContext) {
    hasAllRoutes = partialContext.hasAllRoutes();
    if (!hasAllRoutes) {
      services.loadAttemptContext(
          attempt,
          startMs,
          NodeServices.ALL_ROUTES,
          context -> {
            completeContext = context;
            hasAllRoutes = true;
            startNextRequest();
          });
    }
  }

  /** In a backlog, neither this reducer nor the workers of its node then wait for that context. */
  private void prefetchNextContext() {
    services.loadAttemptContext(
        attempt, startMs + Windows.LENGTH_MS, NodeServices.ALL_ROUTES, _ -> {});
  }

  private boolean hasInputs(RequestControl control) {
    return (hasAllRoutes || control.getStage().equals(Stage.PREPARE.name()))
        && control.getExchangeIdsList().stream().allMatch(inbox::isComplete);
  }

  private void runRound(PartitionHost partitions, Request request) {
    long startedMs = services.loop().getMonotonicMs();
    List<byte[]> bundles = inbox.takeBundles(request.content.control().getExchangeIdsList());
    WindowContext newContext = completeContext;
    completeContext = null;
    isRoundRunning = true;
    offload(
        () -> {
          if (newContext != null) {
            services.stepFactory().completePartitionHost(partitions, newContext);
          }
          return answerRound(partitions, request.content, bundles).encode(isLocalizerRemote);
        },
        replies -> {
          isRoundRunning = false;
          respond(request, startedMs, replies);
          startNextRequest();
        });
  }

  /**
   * A partition's first message is its request, and the others are summary parts. A count in which
   * no owner had a message changes nothing and has no reply: the localizer repeats it with the
   * parts of an empty summary.
   */
  private PartitionBundle answerRound(
      PartitionHost partitions, TreeRequest request, List<byte[]> summaryBundles) {
    Stage stage = Stage.valueOf(request.control().getStage());
    PartitionBundle inputs = PartitionBundle.decode(request.query());
    services
        .getParallelism()
        .mapElements(summaryBundles, PartitionBundle::decode)
        .forEach(inputs::addBundle);

    Map<Integer, List<byte[]>> parts = inputs.getMessagesAfterFirst();
    if (stage == Stage.COUNT && parts.values().stream().allMatch(List::isEmpty)) {
      return new PartitionBundle();
    }
    return new PartitionBundle()
        .addMessages(
            services
                .stepFactory()
                .answerRequests(partitions, stage, inputs.getFirstMessages(), parts));
  }

  /** Later rounds only fetch rows, so they need not wait for the export. */
  private void exportStates(PartitionHost partitions, Request request) {
    long startedMs = services.loop().getMonotonicMs();
    offload(
        partitions::exportStates,
        states -> {
          checkpoints.storeOutput(startMs, states);
          respond(request, startedMs, encodeHashes(states));
        });
  }

  private static byte[] encodeHashes(Map<Integer, PartitionState> states) {
    PartitionBundle hashes = new PartitionBundle();
    states.forEach(
        (partition, state) ->
            state
                .listHashes()
                .forEach(
                    hash -> {
                      BinaryWriter writer = new BinaryWriter();
                      hash.writeTo(writer);
                      hashes.addMessage(partition, writer.toByteArray());
                    }));
    return hashes.encode(/* isCompressed= */ false);
  }

  private void respond(Request request, long startedMs, byte[] content) {
    runningRequests.remove(request);
    request.responder.accept(
        Optional.of(new ReducerAnswer(services.loop().getMonotonicMs() - startedMs, content)));
  }

  private <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    services.stepExecutor().offloadWhileOpen(attempt, startMs, () -> !closed, work, onResult);
  }
}
