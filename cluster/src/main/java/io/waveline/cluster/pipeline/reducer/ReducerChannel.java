package io.waveline.cluster.pipeline.reducer;

import io.waveline.cluster.pipeline.protocol.AttemptReport.Cause;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.cluster.pipeline.protocol.PipelineChannel;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Sends requests to the reducers of one attempt, and records those whose requests failed. */
public final class ReducerChannel {
  private final PipelineChannel channel;
  private final int localId;
  private final Reducer localReducer;
  private final Set<Suspicion> suspicions = new LinkedHashSet<>();

  public ReducerChannel(PipelineChannel channel, int localId, Reducer localReducer) {
    this.channel = channel;
    this.localId = localId;
    this.localReducer = localReducer;
  }

  /** {@code onAnswer} does not run if the request fails, or if the reducer abandons its window. */
  public void sendRequest(int reducerId, TreeRequest request, Consumer<ReducerAnswer> onAnswer) {
    if (reducerId == localId) {
      localReducer.executeRequest(request, answer -> answer.ifPresent(onAnswer));
      return;
    }

    channel.sendTreeRequest(
        reducerId,
        request,
        answer -> {
          if (answer.isEmpty()) {
            suspicions.add(new Suspicion(reducerId, Cause.REQUEST_FAILED));
          } else if (answer.get().length > 0) {
            onAnswer.accept(ReducerAnswer.decode(answer.get()));
          }
        });
  }

  /** Executes another node's request on the local reducer. */
  public void acceptRequest(TreeRequest request, Consumer<byte[]> responder) {
    localReducer.executeRequest(
        request, answer -> responder.accept(answer.map(ReducerAnswer::encode).orElse(new byte[0])));
  }

  /** Opens or checks the connection to a reducer. */
  public void sendKeepAlive(int reducerId) {
    if (reducerId != localId) {
      channel.sendKeepAlive(reducerId);
    }
  }

  public Reducer getLocalReducer() {
    return localReducer;
  }

  public List<Suspicion> listSuspicions() {
    return List.copyOf(suspicions);
  }
}
