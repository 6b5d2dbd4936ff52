package io.waveline.cluster.pipeline.protocol;

import com.google.protobuf.Int32Value;
import com.google.protobuf.InvalidProtocolBufferException;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.flow.FlowMessage;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The query and the answers of {@link TreeRequest.Type#CLOSING_HEADERS}. */
public final class HeaderRequests {
  private HeaderRequests() {}

  public static byte[] encodeQuery(int horizonMs) {
    return Int32Value.of(horizonMs).toByteArray();
  }

  public static int decodeHorizonMs(TreeRequest request) {
    try {
      return Int32Value.parseFrom(request.query()).getValue();
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** {@code batches} are one participant's messages within the horizon of {@code request}. */
  public static byte[] createAnswer(TreeRequest request, List<byte[]> batches) {
    ClosingHeaders.Collector collector =
        new ClosingHeaders.Collector(request.windowStartMs(), decodeHorizonMs(request));
    batches.forEach(batch -> FlowMessage.forEach(batch, collector::addMessage));
    return collector.build().writeTo(new BinaryWriter()).toByteArray();
  }

  /** Each of the one or more {@code answers} is a concatenation of participants' answers. */
  public static ClosingHeaders decodeAnswers(List<byte[]> answers) {
    List<ClosingHeaders> parts = new ArrayList<>();
    for (byte[] answer : answers) {
      for (BinaryReader reader = new BinaryReader(answer); reader.getRemaining() > 0; ) {
        parts.add(ClosingHeaders.readFrom(reader));
      }
    }
    return ClosingHeaders.merge(parts);
  }
}
