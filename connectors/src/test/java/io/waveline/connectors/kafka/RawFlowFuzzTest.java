package io.waveline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import io.waveline.common.testing.FuzzInputs;
import io.waveline.flow.Datagram;
import io.waveline.flow.admission.AdmissionSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The target RAW_FLOW of bin/fuzz. */
public final class RawFlowFuzzTest {
  @Test
  void mutatedInputIsParsedOrRefused() throws IOException {
    FuzzInputs.assertMutationsAreParsed(createSeeds(), RawFlowFuzzTest::fuzzerTestOneInput);
  }

  /** Writes the seeds to the directory {@code arguments[1]}. */
  public static void main(String[] arguments) throws IOException {
    FuzzInputs.writeCorpus(createSeeds(), Path.of(arguments[1]));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    Datagram datagram;
    try {
      datagram = RawFlows.decodeDatagram(input);
    } catch (IOException _) {
      return;
    }
    assertThat(datagram.length).isPositive();
    assertThat(datagram.offset + datagram.length).isLessThanOrEqualTo(input.length);
    PartitionMerger merger = new PartitionMerger(Map.of(0, 0L), 0, AdmissionSettings.DEFAULTS, 64);
    var _ = merger.addRecord(0, 0, datagram, datagram.captureTimeUs);
    merger.releaseDatagrams(released -> assertThat(released).isSameAs(datagram));
  }

  private static List<byte[]> createSeeds() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.writeUInt64(1, 1_799_000_000);
    output.writeByteArray(2, Arrays.copyOf(new byte[] {0, 10, 0, 32}, 32));
    output.writeByteArray(3, new byte[] {10, 0, 0, 1});
    output.writeEnum(5, 1);
    output.flush();
    return List.of(bytes.toByteArray());
  }
}
