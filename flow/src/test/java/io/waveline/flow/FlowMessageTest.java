package io.waveline.flow;

import static io.waveline.flow.Wire.EXPORTER;
import static io.waveline.flow.Wire.NOW_MS;
import static io.waveline.flow.Wire.NOW_US;
import static io.waveline.flow.Wire.PORT;
import static io.waveline.flow.Wire.concat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.flow.encoding.ExportFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FlowMessageTest {
  private static FlowMessage createExample() {
    FlowRecord record = new FlowRecord();
    record.setAddresses(IpAddress.parse("10.0.0.1"), IpAddress.parse("10.0.1.2"));
    record.sourcePort = 5000;
    record.destinationPort = 443;
    record.protocol = 6;
    record.octets = 100_000;
    record.packets = 70;
    record.startUs = NOW_US - 1_000_000;
    record.endUs = NOW_US - 100_000;
    return new FlowMessageWriter()
        .start(ExportProtocol.IPFIX, 0, EXPORTER.low(), PORT, 1, 2, NOW_MS)
        .addRecord(record)
        .finish(0x1122334455667788L, 1, 0);
  }

  @Test
  void matchesTheDocumentedExample() throws IOException {
    String page =
        Files.readString(
            Path.of(System.getProperty("waveline.root"), "docs/internals/message-format.md"));
    String example = page.substring(page.indexOf("```hex") + 6, page.lastIndexOf("```"));
    assertThat(HexFormat.of().formatHex(createExample().toByteArray()))
        .isEqualTo(example.replaceAll("#.*|\\s", ""));
  }

  @Test
  void preservesValuesOfEveryWidth() {
    Random random = new Random(4);
    FlowMessageWriter writer = new FlowMessageWriter();
    ExportFormat format = ExportFormat.of(ExportProtocol.IPFIX);
    for (int shift = 1; shift < 64; shift += 3) {
      writer.start(IpAddress.parse("2001:db8::7"), 0xffffffffL, 0xfffffffeL, NOW_MS + shift);
      List<FlowRecord> expected = new ArrayList<>();
      for (int remaining = random.nextInt(100); remaining >= 0; remaining--) {
        int unitUs = new int[] {1, 1000, 1_000_000}[random.nextInt(3)];
        FlowRecord record = RandomRecords.createRecord(random, format.withTimeResolutionUs(unitUs));
        record.octets = random.nextLong() >>> shift;
        record.packets = random.nextLong() >>> shift;
        record.egressIfindex = (int) (random.nextLong() >>> shift);
        record.tcpSequence = (int) (random.nextLong() >>> shift);
        record.samplingInterval = random.nextInt(Integer.MAX_VALUE);
        record.flags = random.nextInt(64);
        if (random.nextBoolean()) {
          record.flags |=
              (random.nextInt(1024) & ~FlowRecord.REVERSE)
                  | expected.size() % 2 * FlowRecord.REVERSE;
          record.samplingInterval >>>= 6;
        }
        writer.addRecord(record);
        expected.add(record);
      }
      RecordingSink sink = new RecordingSink();
      sink.onMessage(writer.finish());
      assertThat(sink.records).usingRecursiveComparison().isEqualTo(expected);
      assertThat(sink.messages.getFirst().getDomain()).isEqualTo(0xffffffffL);
    }
  }

  @Test
  void corruptedMessageThatIsValidDoesNotDependOnItsNeighbors() {
    Random random = new Random(5);
    int validCount = 0;
    for (int trial = 0; trial < 2000; trial++) {
      byte[] message = createExample().toByteArray();
      message[random.nextInt(FlowMessage.MIN_LENGTH, message.length)] ^=
          (byte) (1 << random.nextInt(8));
      message[random.nextInt(FlowMessage.MIN_LENGTH, message.length)] ^=
          (byte) (1 << random.nextInt(8));
      try {
        FlowMessage.validate(message, 0, message.length);
      } catch (InvalidInputException _) {
        continue;
      }
      validCount++;
      byte[] neighbor = new byte[64];
      random.nextBytes(neighbor);
      assertThat(readFirstRecord(concat(message, neighbor)))
          .usingRecursiveComparison()
          .isEqualTo(readFirstRecord(message));
    }
    assertThat(validCount).isGreaterThan(500);
  }

  private static FlowRecord readFirstRecord(byte[] batch) {
    RecordColumns columns = new RecordColumns(1);
    new FlowMessage().wrap(batch, 0).appendRecords(columns);
    return columns.readRecord(0, new FlowRecord());
  }

  @Test
  void validationRefusesEveryTruncationAndUnknownVersions() {
    byte[] message = createExample().toByteArray();
    byte[] batch = concat(message, message);
    assertThat(FlowMessage.validate(batch, 0, batch.length)).isEqualTo(2);
    for (int length = message.length + 1; length < batch.length; length++) {
      byte[] truncated = Arrays.copyOf(batch, length);
      assertThatThrownBy(() -> FlowMessage.validate(truncated, 0, truncated.length))
          .isInstanceOf(InvalidInputException.class);
    }
    batch[0] = 2;
    assertThat(FlowMessage.validate(batch, 0, batch.length)).isEqualTo(2);
    batch[0] = 8;
    assertThatThrownBy(() -> FlowMessage.validate(batch, 0, batch.length))
        .hasMessageContaining("version 8");
  }
}
