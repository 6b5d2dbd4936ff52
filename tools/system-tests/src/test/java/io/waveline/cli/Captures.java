package io.waveline.cli;

import io.waveline.flow.Datagram;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.flow.capture.PcapWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

final class Captures {
  private Captures() {}

  /** Keeps the datagrams of {@code dataset} that {@code editor}, which may change them, accepts. */
  static void rewriteCaptures(Path dataset, Predicate<Datagram> editor) throws IOException {
    Path original = Files.move(dataset.resolve("flows"), dataset.resolve("original-flows"));
    try (CaptureMerger source = CaptureMerger.openDirectory(original, _ -> {});
        PcapWriter writer =
            new PcapWriter(
                Files.createDirectory(dataset.resolve("flows")).resolve("edited.pcap"))) {
      for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
        if (editor.test(datagram)) {
          writer.write(datagram);
        }
      }
    }
  }
}
