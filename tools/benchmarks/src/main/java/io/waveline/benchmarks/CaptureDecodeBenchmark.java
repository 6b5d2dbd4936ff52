package io.waveline.benchmarks;

import io.waveline.common.BinaryWriter;
import io.waveline.flow.Datagram;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.protocol.client.DatagramBlock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Measures the CPU time in which a relay decodes and packs the datagrams of a dataset, block by
 * block. The checksum of the messages shows whether two builds write the same bytes. Arguments:
 * CAPTURE_DIRECTORY PASS_COUNT.
 */
public final class CaptureDecodeBenchmark implements AdmissionSink {
  private final Admission admission = new Admission(AdmissionSettings.DEFAULTS, this);
  private final BinaryWriter messages = new BinaryWriter();
  private final CRC32C checksum = new CRC32C();
  private long recordCount;
  private long byteCount;
  private long elapsedNs;

  private CaptureDecodeBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    double[] costsNs = new double[Integer.parseInt(arguments[1])];
    CaptureDecodeBenchmark pass = new CaptureDecodeBenchmark();
    pass.decodeCaptures(Path.of(arguments[0]));
    for (int index = 0; index < costsNs.length; index++) {
      pass = new CaptureDecodeBenchmark();
      pass.decodeCaptures(Path.of(arguments[0]));
      costsNs[index] = (double) pass.elapsedNs / pass.recordCount;
    }
    Arrays.sort(costsNs);
    System.out.printf(
        "%.1f ns a record (%.1f to %.1f), %.1f bytes, checksum %08x%n",
        costsNs[costsNs.length / 2],
        costsNs[0],
        costsNs[costsNs.length - 1],
        (double) pass.byteCount / pass.recordCount,
        pass.checksum.getValue());
  }

  @Override
  public void onMessage(FlowMessage message) {
    message.writeTo(messages);
    recordCount += message.getRecordCount();
  }

  private void decodeCaptures(Path directory) throws IOException {
    DatagramBlock block = new DatagramBlock();
    Consumer<String> warnings = System.err::println;
    try (CaptureMerger source = CaptureMerger.openDirectory(directory, warnings)) {
      for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
        block.add(datagram);
        if (!block.hasRoom()) {
          decodeBlock(block);
        }
      }
    }
    decodeBlock(block);
  }

  private void decodeBlock(DatagramBlock block) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (Datagram datagram = block.readNext(); datagram != null; datagram = block.readNext()) {
      admission.accept(datagram);
    }
    elapsedNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    checksum.update(messages.getBuffer(), 0, messages.size());
    byteCount += messages.size();
    messages.clear();
  }
}
