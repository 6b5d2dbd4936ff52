package io.waveline.benchmarks;

import io.waveline.flow.Datagram;
import io.waveline.flow.capture.CaptureMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Sends a directory of captures to a UDP port on loopback at a fixed rate. See {@code
 * benchmarks/scripts/compare-analyze}.
 */
public final class CaptureLoad {
  private CaptureLoad() {}

  /** Arguments: the directory, the port, and the datagrams a second. */
  public static void main(String[] arguments) throws IOException {
    int port = Integer.parseInt(arguments[1]);
    long intervalNs = 1_000_000_000 / Long.parseLong(arguments[2]);
    Consumer<String> warnings = System.err::println;
    LoopbackSender sender = new LoopbackSender();
    try (CaptureMerger captures = CaptureMerger.openDirectory(Path.of(arguments[0]), warnings)) {
      long dueNs = System.nanoTime();
      for (Datagram datagram; (datagram = captures.readNext()) != null; ) {
        // A stall is not made up for, because the burst would overflow the receiver's buffer.
        dueNs = Math.max(dueNs + intervalNs, System.nanoTime() - 500 * intervalNs);
        if (dueNs - System.nanoTime() > 100 * intervalNs) {
          LockSupport.parkNanos(dueNs - System.nanoTime());
        }
        sender.sendDatagram(datagram, port);
      }
    }
  }
}
