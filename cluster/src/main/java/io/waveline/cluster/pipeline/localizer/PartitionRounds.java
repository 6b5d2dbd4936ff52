package io.waveline.cluster.pipeline.localizer;

import com.google.protobuf.ByteString;
import io.waveline.cluster.pipeline.localizer.ReducerCalls.Reply;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.RequestControl;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.reducer.PartitionBundle;
import io.waveline.cluster.pipeline.reducer.ReducerPlacement;
import io.waveline.common.BinaryReader;
import io.waveline.common.ContentHash;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.partition.SummaryParts;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.Summaries;
import io.waveline.detector.step.WindowWorker;
import io.waveline.window.WindowContext;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages between one window's {@link Localizer} and its partitions on the reducers.
 * The methods that encode or decode run on the compute pool, and the others on the event loop.
 */
final class PartitionRounds {

  /**
   * A request of the localizer, ready to be sent.
   *
   * @param workerQuery null if the owners take no part in the round
   */
  @SuppressWarnings("ArrayRecordComponent") // Rounds are never compared.
  record Round(
      Stage stage, byte @Nullable [] workerQuery, Map<Integer, byte[]> bundlesByReducerId) {
    long countBytes() {
      return (workerQuery == null ? 0 : workerQuery.length)
          + bundlesByReducerId.values().stream().mapToLong(bundle -> bundle.length).sum();
    }
  }

  /** A count whose requests include the partitions' summary parts, and the localizer's part. */
  record SelfContainedCount(Round round, List<byte[]> summaries) {}

  private final NodeServices services;
  private final ReducerCalls calls;
  private final ReducerPlacement placement;
  private final long attempt;
  private final long startMs;

  PartitionRounds(NodeServices services, ReducerCalls calls, long attempt, WindowContext context) {
    this.services = services;
    this.calls = calls;
    this.placement = calls.getPlacement(context.topology());
    this.attempt = attempt;
    this.startMs = context.startMs();
  }

  ReducerPlacement getPlacement() {
    return placement;
  }

  /** {@code isFirstOfRunner} makes the reducers forget the windows of an earlier runner. */
  void loadPartitions(byte[] checkpointSource, boolean isFirstOfRunner) {
    sendToAllReducers(
        TreeRequest.Type.LOAD_PARTITIONS,
        reducerId ->
            RequestControl.newBuilder()
                .addAllPartitions(placement.listPartitions(reducerId))
                .setCheckpointSource(ByteString.copyFrom(checkpointSource))
                .setDiscardsWindows(isFirstOfRunner)
                .build(),
        _ -> {});
  }

  Round encodeRound(Localizer localizer) {
    return encodeRound(localizer.createRequest(), Map.of());
  }

  /**
   * Encodes the present count for reducers that get no parts from the owners.
   *
   * @param summaries whole summaries, or none if the window has no message that counts
   */
  SelfContainedCount encodeCount(
      Localizer localizer, byte[] query, WindowContext context, List<byte[]> summaries) {
    SummaryParts parts =
        Summaries.splitAnswers(
            summaries.isEmpty()
                ? List.of(new WindowWorker(context, List.of()).answer(query))
                : summaries,
            placement.topology(),
            placement.layout(),
            services.getParallelism());
    return new SelfContainedCount(
        encodeRound(localizer.createRequest(), parts.partitions().toMap(placement.layout())),
        List.of(parts.localizer()));
  }

  /** The reducers answer once they have the summary parts of all {@code exchangeIds}. */
  ReducerCalls.Call sendRound(
      Round round, List<Long> exchangeIds, Consumer<List<Reply>> onReplies) {
    RequestControl control =
        RequestControl.newBuilder()
            .setStage(round.stage.name())
            .addAllExchangeIds(exchangeIds)
            .build();
    Map<Integer, TreeRequest> requests = new TreeMap<>();
    round.bundlesByReducerId.forEach(
        (reducerId, bundle) ->
            requests.put(
                reducerId,
                new TreeRequest(
                    TreeRequest.Type.PARTITION_ROUND, attempt, startMs, control, bundle)));
    return calls.sendRequests(startMs, requests, onReplies);
  }

  RoundReply decodeReplies(List<byte[]> summaries, List<Reply> replies) {
    return new RoundReply(
        summaries,
        PartitionMessages.fromMap(placement.layout(), joinBundles(replies).getFirstMessages()));
  }

  /** Makes the reducers store their state, after the rounds that they have been sent. */
  ReducerCalls.Call exportStates(Consumer<List<Reply>> onReplies) {
    return sendToAllReducers(
        TreeRequest.Type.EXPORT_STATE, _ -> RequestControl.getDefaultInstance(), onReplies);
  }

  /** Returns the hashes in the replies to {@link #exportStates}, in partition order. */
  List<ContentHash> decodeHashes(List<Reply> replies) {
    return joinBundles(replies).getMessages().values().stream()
        .flatMap(List::stream)
        .map(hash -> ContentHash.readFrom(new BinaryReader(hash)))
        .toList();
  }

  /** Passes the receipts of the stored states to {@code onReceipts}, in the order of member ids. */
  ReducerCalls.Call requestReceipts(Consumer<List<byte[]>> onReceipts) {
    return sendToAllReducers(
        TreeRequest.Type.STATE_RECEIPT,
        _ -> RequestControl.getDefaultInstance(),
        replies ->
            onReceipts.accept(
                replies.stream()
                    .sorted(Comparator.comparingInt(Reply::reducerId))
                    .map(reply -> reply.answer().content())
                    .toList()));
  }

  private Round encodeRound(RoundRequest request, Map<Integer, byte[]> summaryParts) {
    return new Round(
        request.stage(),
        request.workerQuery(),
        placement.encodeByReducer(
            new PartitionBundle()
                .addMessages(request.partitionRequests().toMap(placement.layout()))
                .addMessages(summaryParts),
            /* includesEmpty= */ false,
            services.localId(),
            services.getParallelism()));
  }

  private PartitionBundle joinBundles(List<Reply> replies) {
    PartitionBundle joined = new PartitionBundle();
    services
        .getParallelism()
        .mapElements(replies, reply -> PartitionBundle.decode(reply.answer().content()))
        .forEach(joined::addBundle);
    return joined;
  }

  private ReducerCalls.Call sendToAllReducers(
      TreeRequest.Type type,
      IntFunction<RequestControl> createControl,
      Consumer<List<Reply>> onReplies) {
    Map<Integer, TreeRequest> requests = new TreeMap<>();
    for (int reducerId : placement.partitionsByReducerId().keySet()) {
      requests.put(
          reducerId,
          new TreeRequest(type, attempt, startMs, createControl.apply(reducerId), new byte[0]));
    }
    return calls.sendRequests(startMs, requests, onReplies);
  }
}
