package io.waveline.flow;

import static io.waveline.flow.Wire.NOW_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordUnpackerTest {
  private final Random random = new Random(1);
  private final FlowMessageWriter writer = new FlowMessageWriter();
  private final RecordColumns columns = new RecordColumns(0);

  /** Each message has its own widths, on both sides of the limits of the narrow loops. */
  @Test
  void restoresMessagesOfMixedWidthsIntoReusedColumns() {
    for (int chunk = 0; chunk < 40; chunk++) {
      List<FlowRecord> expected = new ArrayList<>();
      columns.clear();
      RecordUnpacker unpacker = columns.startUnpacking(30);
      for (int message = 0; message < 10; message++) {
        int[] widths = random.ints(8, 0, 33).toArray();
        boolean hasRareFields = random.nextInt(4) == 0;
        writer.start(IpAddress.ofIpv4(1), 0, message, NOW_MS + random.nextInt(5000));
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
          expected.add(createRecord(widths, hasRareFields && random.nextBoolean()));
          writer.addRecord(expected.getLast());
        }
        unpacker.addMessage(writer.finish());
      }
      unpacker.finishRows();

      assertThat(
              IntStream.range(0, columns.size)
                  .mapToObj(row -> columns.readRecord(row, new FlowRecord()))
                  .toList())
          .usingRecursiveComparison()
          .isEqualTo(expected);
    }
  }

  private FlowRecord createRecord(int[] widths, boolean hasRareFields) {
    FlowRecord record = new FlowRecord();
    record.setAddresses(
        IpAddress.ofIpv4((int) drawBits(widths[0])), IpAddress.ofIpv4((int) drawBits(widths[1])));
    record.sourcePort = random.nextInt(1 << 16);
    record.destinationPort = random.nextInt(1 << 16);
    record.tcpFlags = random.nextInt(256);
    record.ingressIfindex = (int) drawBits(widths[2]);
    record.egressIfindex = (int) drawBits(widths[3]);
    record.octets = drawBits(widths[4]);
    record.packets = drawBits(widths[5]);
    record.endUs = 1000 * (NOW_MS - drawBits(widths[6]));
    record.startUs = record.endUs - 1000 * drawBits(widths[7]);
    if (hasRareFields) {
      record.destinationHigh = random.nextLong();
      record.tcpSequence = random.nextInt();
      record.sampleDetails = random.nextInt();
    }
    return record;
  }

  private long drawBits(int width) {
    return random.nextLong(1L << width);
  }
}
