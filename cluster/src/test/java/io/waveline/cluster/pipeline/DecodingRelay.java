package io.waveline.cluster.pipeline;

import io.waveline.flow.Datagram;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.LeaseToken;
import io.waveline.flow.MessageId;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.Sender;
import io.waveline.protocol.sender.SenderListener;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/** A simulated relay that decodes datagrams, and records what it is told about each. */
final class DecodingRelay implements SenderListener {
  record Answer(
      long historyId, long windowStartMs, MessageId id, int recordCount, Outcome outcome) {}

  final Sender sender;
  final List<Answer> answers = new ArrayList<>();

  /** Datagrams wait here while the relay is paused, and are dated when it reads them. */
  final List<Datagram> socket = new ArrayList<>();

  long pausedUntilMs;
  long clockOffsetMs;

  private Admission admission;
  private long drainedToken = LeaseToken.NONE;

  DecodingRelay(Environment environment, List<Endpoint> seeds) {
    sender = new Sender(environment.loop(), environment.network(), seeds, 64 << 20, this);
    admission = new Admission(AdmissionSettings.DEFAULTS, sender::add);
  }

  void readSocket(long trueTimeMs) {
    if (trueTimeMs < pausedUntilMs) {
      return;
    }
    long timeMs = trueTimeMs + clockOffsetMs;
    for (Datagram datagram : socket) {
      datagram.captureTimeUs = 1_000 * timeMs;
      datagram.leaseToken = drainedToken;
      admission.accept(datagram);
    }
    socket.clear();
    drainedToken = LeaseToken.encode(sender.getHistoryId(), sender.getCommittedMs());
    admission.advanceTo(1_000 * timeMs);
    sender.advanceWatermark(admission.getWatermarkMs());
  }

  void discardTemplates() {
    admission.finish();
    admission = new Admission(AdmissionSettings.DEFAULTS, sender::add);
  }

  @Override
  public void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs) {
    FlowMessage.forEach(
        batch.messages(),
        message ->
            answers.add(
                new Answer(
                    sender.getHistoryId(),
                    batch.windowStartMs(),
                    message.getId(),
                    message.getRecordCount(),
                    outcome)));
  }

  @Override
  public void onBatchRefused(MessageBatch batch, String reason) {
    throw new AssertionError("a valid batch was refused: " + reason);
  }
}
