package io.waveline.cluster.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.waveline.cluster.state.DrainMessages.ReportMessage;
import io.waveline.cluster.state.DrainMessages.StateMessage;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainReport;

/** The encoding of {@link Command.ReportDrains} and {@link Command.SetDrainState}. */
final class DrainReports {
  private DrainReports() {}

  static byte[] encodeCommand(Command.ReportDrains command) {
    return ReportMessage.newBuilder()
        .setAttempt(command.attempt())
        .setEndMs(command.endMs())
        .setTimeMs(command.timeMs())
        .addAllObservations(
            command.report().observations().stream()
                .map(observation -> ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(observation)))
                .toList())
        .putAllSafeReasonByLink(command.report().safeReasonByLink())
        .build()
        .toByteArray();
  }

  static byte[] encodeState(Command.SetDrainState command) {
    return StateMessage.newBuilder()
        .setId(command.id())
        .setIsDrained(command.isDrained())
        .setTimeMs(command.timeMs())
        .build()
        .toByteArray();
  }

  static Command.SetDrainState decodeState(byte[] encoded) {
    try {
      StateMessage message = StateMessage.parseFrom(encoded);
      return new Command.SetDrainState(
          message.getId(), message.getIsDrained(), message.getTimeMs());
    } catch (InvalidProtocolBufferException failure) {
      throw new InvalidInputException("invalid drain state: " + failure.getMessage());
    }
  }

  static Command.ReportDrains decodeCommand(byte[] encoded) {
    try {
      ReportMessage message = ReportMessage.parseFrom(encoded);
      return new Command.ReportDrains(
          message.getAttempt(),
          message.getEndMs(),
          message.getTimeMs(),
          new DrainReport(
              message.getObservationsList().stream()
                  .map(json -> Json.MAPPER.readValue(json.toByteArray(), DrainObservation.class))
                  .toList(),
              message.getSafeReasonByLinkMap()));
    } catch (InvalidProtocolBufferException failure) {
      throw new InvalidInputException("invalid drain report: " + failure.getMessage());
    }
  }
}
