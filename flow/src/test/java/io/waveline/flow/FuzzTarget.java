package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_SECONDS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.PORT;
import static io.waveline.flow.Wire.buildIpfix;
import static io.waveline.flow.Wire.buildSet;
import static io.waveline.flow.Wire.concat;
import static io.waveline.flow.Wire.createDatagram;
import static io.waveline.flow.Wire.encode;

import io.waveline.common.InvalidInputException;
import io.waveline.common.testing.FuzzInputs;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * The parsers of untrusted bytes, for Jazzer (bin/fuzz) and {@link FuzzTargetTest}. A target may
 * refuse its input; any other exception, or a broken invariant, is a finding.
 */
public enum FuzzTarget {
  /** A sequence of datagrams, each prefixed with its 16-bit length. */
  DATAGRAMS {
    @Override
    void parse(byte[] input) {
      RecordingSink sink = new RecordingSink();
      Admission admission = Admission.createUntimed(sink);
      int datagramCount = 0;
      for (int offset = 0; offset + 2 <= input.length; datagramCount++) {
        int end = Math.min(input.length, offset + 2 + BigEndian.getUnsignedShort(input, offset));
        admission.accept(createDatagram(NOW_US, Arrays.copyOfRange(input, offset + 2, end)));
        offset = end;
      }
      admission.finish();
      requireInvariant(sink.messages.size() + sink.refusals.size() == datagramCount);
      sink.records.forEach(FuzzTarget::checkRecord);
      Admission.createUntimed(sink).restoreTemplates(admission.saveTemplates());
    }

    @Override
    Stream<byte[]> createSeeds() {
      byte[] variableLength =
          buildIpfix(
              buildSet(2, encode(2, 256, 3, 82, 65535, 0x8001, 2, 0, 29305, 1, 2)),
              buildSet(256, encode(1, 255, 0, 1, 65, 0, 1, 0, 2)));
      return Stream.concat(
              Stream.of(variableLength),
              ExportEncoderTest.listFormats().map(FuzzTarget::encodeDatagram))
          .map(payload -> concat(encode(2, payload.length), payload))
          .map(prefixed -> concat(prefixed, prefixed));
    }
  },
  CAPTURE {
    @Override
    void parse(byte[] input) throws IOException {
      Path file = Files.write(Files.createTempFile("waveline-fuzz", ".pcap"), input);
      try (CaptureMerger source = CaptureMerger.open(List.of(file), _ -> {})) {
        for (Datagram datagram = source.readNext();
            datagram != null;
            datagram = source.readNext()) {
          requireInvariant(datagram.captureTimeUs >= 0 && datagram.length >= 0);
          requireInvariant(datagram.offset + datagram.length <= datagram.data.length);
        }
      } catch (InvalidInputException refusal) {
        checkRefusal(refusal);
      } finally {
        Files.delete(file);
      }
    }

    @Override
    Stream<byte[]> createSeeds() {
      return CaptureMergerTest.listEncapsulations();
    }
  },
  MESSAGES {
    @Override
    void parse(byte[] input) {
      try {
        FlowMessage.validate(input, 0, input.length);
      } catch (InvalidInputException refusal) {
        checkRefusal(refusal);
        return;
      }
      FlowMessage.forEach(
          input,
          message -> {
            FlowMessage copy = message.toCompatibleVersion();
            requireInvariant(
                FlowMessage.validate(copy.getData(), copy.getOffset(), copy.getLength()) == 1);
            requireInvariant(message.hasSameId(copy) && message.hasSameRecords(copy));
            RecordingSink.readRecords(message).forEach(FuzzTarget::checkRecord);
          });
    }

    @Override
    Stream<byte[]> createSeeds() {
      RecordingSink sink = new RecordingSink();
      admitExamples(sink);
      return sink.messages.stream().map(FlowMessage::toByteArray);
    }
  },
  SAVED_TEMPLATES {
    @Override
    void parse(byte[] input) {
      Admission admission = Admission.createUntimed(new RecordingSink());
      try {
        admission.restoreTemplates(input);
      } catch (InvalidInputException refusal) {
        checkRefusal(refusal);
      }
      admission.accept(
          createDatagram(NOW_US, buildIpfix(NOW_SECONDS, 0, 9, buildSet(256, new byte[99]))));
    }

    @Override
    Stream<byte[]> createSeeds() {
      return Stream.of(admitExamples(new RecordingSink()).saveTemplates());
    }
  };

  abstract void parse(byte[] input) throws IOException;

  abstract Stream<byte[]> createSeeds();

  /** Writes the seeds of the target {@code arguments[0]} to the directory {@code arguments[1]}. */
  public static void main(String[] arguments) throws IOException {
    FuzzInputs.writeCorpus(valueOf(arguments[0]).createSeeds().toList(), Path.of(arguments[1]));
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    valueOf(System.getProperty("fuzz.target")).parse(input);
  }

  private static Admission admitExamples(RecordingSink sink) {
    Admission admission = Admission.createUntimed(sink);
    ExportEncoderTest.listFormats()
        .forEach(format -> admission.accept(createDatagram(NOW_US, encodeDatagram(format))));
    return admission;
  }

  private static byte[] encodeDatagram(ExportFormat format) {
    List<Datagram> datagrams = new ArrayList<>();
    ExportEncoder encoder =
        ExportEncoder.create(format, EXPORTER, PORT, 9, datagram -> datagrams.add(datagram.copy()));
    Random random = new Random(5);
    encoder.addTemplates(NOW_US);
    for (int index = 0; index < 3; index++) {
      encoder.addRecord(RandomRecords.createRecord(random, format), NOW_US);
    }
    encoder.flush(NOW_US);
    return datagrams.getFirst().data;
  }

  private static void checkRecord(FlowRecord record) {
    requireInvariant(record.startUs <= record.endUs && record.endUs - record.startUs >= 0);
    requireInvariant(record.octets >= 0 && record.packets >= 0 && record.samplingInterval >= 0);
  }

  private static void checkRefusal(InvalidInputException refusal) {
    requireInvariant(!refusal.getMessage().isBlank());
  }

  private static void requireInvariant(boolean holds) {
    if (!holds) {
      throw new AssertionError("a parser broke an invariant");
    }
  }
}
