package io.waveline.benchmarks;

import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.flow.capture.PcapWriter;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures the CPU time per record from capture files to record columns, by stage, with 26,000
 * unequally busy exporters. Arguments: PROTOCOL RECORDS_PER_DATAGRAM FILE_COUNT.
 */
public final class DecodeBenchmark {
  private static final int EXPORTER_COUNT = 26_000;
  private static final int RECORD_COUNT = 4_000_000;
  private static final int REPEAT_COUNT = 9;
  private static final long START_US = 1_799_000_000_000_000L;

  private enum Stage {
    READ,
    NORMALIZE,
    COLUMNS
  }

  private static final class CountingSink implements AdmissionSink {
    final RecordColumns columns = new RecordColumns();
    boolean readsColumns;
    long byteCount;
    long octetSum;

    @Override
    public void onMessage(FlowMessage message) {
      byteCount += message.getLength();
      if (readsColumns) {
        int first = columns.size > 512 ? 0 : columns.size;
        columns.size = first;
        message.appendRecords(columns);
        for (int index = first; index < columns.size; index++) {
          octetSum += columns.octets[index];
        }
      }
    }
  }

  private final List<Path> files = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long expectedOctetSum;
  private long normalizedBytes;
  private int templateDatagramCount;

  private DecodeBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    DecodeBenchmark benchmark = new DecodeBenchmark();
    Path directory = Files.createTempDirectory("waveline-decode");
    try {
      for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
        benchmark.files.add(directory.resolve(index + ".pcap"));
      }
      benchmark.writeCaptures(ExportProtocol.valueOf(arguments[0]), Integer.parseInt(arguments[1]));
      System.out.println(String.join(" ", arguments) + ":" + benchmark.measureStages());
    } finally {
      for (Path file : benchmark.files) {
        Files.deleteIfExists(file);
      }
      Files.delete(directory);
    }
  }

  private String measureStages() throws IOException {
    double[][] costsNs = new double[Stage.values().length][REPEAT_COUNT];
    for (int repeat = -2; repeat < REPEAT_COUNT; repeat++) {
      int stageIndex = 0;
      for (Stage stage : Stage.values()) {
        costsNs[stageIndex++][Math.max(0, repeat)] = (double) measureNs(stage) / RECORD_COUNT;
      }
    }
    StringBuilder report = new StringBuilder();
    report.append(" %.1f bytes;".formatted((double) normalizedBytes / RECORD_COUNT));
    int stageIndex = 0;
    for (Stage stage : Stage.values()) {
      double[] costs = costsNs[stageIndex++];
      Arrays.sort(costs);
      report.append(
          " through %s %.1f ns (%.1f to %.1f)"
              .formatted(stage, costs[REPEAT_COUNT / 2], costs[0], costs[REPEAT_COUNT - 1]));
    }
    return report.toString();
  }

  /** Returns the CPU time after each exporter's first datagram, which has only templates. */
  private long measureNs(Stage stage) throws IOException {
    CountingSink sink = new CountingSink();
    sink.readsColumns = stage == Stage.COLUMNS;
    CaptureMerger source = CaptureMerger.open(files, System.err::println);
    long startNs = 0;
    try (CaptureFeed feed = new CaptureFeed(source, AdmissionSettings.DEFAULTS, sink)) {
      int index = 0;
      do {
        if (index++ == templateDatagramCount) {
          startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }
      } while (stage == Stage.READ ? source.readNext() != null : feed.advance());
    }
    long elapsedNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    normalizedBytes = sink.byteCount;
    if (sink.readsColumns && sink.octetSum != expectedOctetSum) {
      throw new AssertionError("decoded " + sink.octetSum + " octets of " + expectedOctetSum);
    }
    return elapsedNs;
  }

  private void writeCaptures(ExportProtocol protocol, int recordsPerDatagram) throws IOException {
    List<List<Datagram>> datagramsByFile = new ArrayList<>();
    files.forEach(_ -> datagramsByFile.add(new ArrayList<>()));
    ExportEncoder[] encoders = new ExportEncoder[EXPORTER_COUNT];
    for (int exporter = 0; exporter < EXPORTER_COUNT; exporter++) {
      List<Datagram> datagrams = datagramsByFile.get(exporter % files.size());
      encoders[exporter] =
          ExportEncoder.create(
              ExportFormat.of(protocol),
              IpAddress.ofIpv4(0xac100000 + exporter),
              40_000,
              0,
              datagram -> datagrams.add(datagram.copy()));
      encoders[exporter].addTemplates(START_US);
      encoders[exporter].flush(START_US);
    }
    templateDatagramCount = datagramsByFile.stream().mapToInt(List::size).sum();
    for (int index = 0; index < RECORD_COUNT; ) {
      int exporter = (int) (Math.pow(random.nextDouble(), 2) * EXPORTER_COUNT);
      long timeUs = START_US + 1 + index;
      // Sizes vary around the mean, so that the branch predictor cannot learn loop lengths.
      int spread = Math.min(recordsPerDatagram - 1, 4);
      int size = recordsPerDatagram + random.nextInt(-spread, spread + 1);
      for (int end = Math.min(RECORD_COUNT, index + size); index < end; index++) {
        encoders[exporter].addRecord(createRecord(exporter, protocol, timeUs), timeUs);
      }
      encoders[exporter].flush(timeUs);
    }
    for (int index = 0; index < files.size(); index++) {
      try (PcapWriter writer = new PcapWriter(files.get(index))) {
        for (Datagram datagram : datagramsByFile.get(index)) {
          writer.write(datagram);
        }
      }
    }
  }

  private FlowRecord createRecord(int exporter, ExportProtocol protocol, long timeUs) {
    FlowRecord record = new FlowRecord();
    record.setAddresses(
        IpAddress.ofIpv4(0x0a000000 | exporter << 8 | random.nextInt(32)),
        IpAddress.ofIpv4(0x0a000000 | random.nextInt(EXPORTER_COUNT << 8)));
    record.sourcePort = random.nextInt(32_768, 61_000);
    record.destinationPort = random.nextInt(1, 10_000);
    record.protocol = 6;
    record.classOfService = random.nextInt(3) << 5;
    record.tcpFlags = 0x18 | random.nextInt(4);
    record.tcpSequence = random.nextInt();
    record.octets =
        protocol == ExportProtocol.SFLOW5 ? 1518 : (long) Math.exp(random.nextDouble(5, 21));
    record.packets = 1 + record.octets / 1400;
    record.endUs = timeUs - random.nextInt(3_000_000);
    record.startUs = record.endUs - (long) Math.exp(random.nextDouble(4, 16));
    record.ingressIfindex = random.nextInt(1, 33);
    record.egressIfindex = random.nextInt(49, 57);
    expectedOctetSum += record.octets;
    return record;
  }
}
