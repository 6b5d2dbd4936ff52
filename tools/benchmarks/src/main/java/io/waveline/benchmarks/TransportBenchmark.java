package io.waveline.benchmarks;

import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Permission;
import io.waveline.runtime.security.Credentials;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Streams frames over loopback, and prints the CPU time of both ends for each gigabyte: through
 * bare sockets with direct buffers, which is the kernel's share, through the runtime, and with TLS.
 */
public final class TransportBenchmark {
  private static final int FRAME_BYTES = 256 << 10;
  private static final int FRAMES_PER_ROUND = 8_192;
  private static final int ROUND_COUNT = 5;

  private TransportBenchmark() {}

  /** The argument is a {@code node} directory from {@code waveline credentials}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Credentials credentials = Credentials.load(Path.of(arguments[0]), Permission.NODE);
    for (int round = 0; round < ROUND_COUNT; round++) {
      printCost("sockets", TransportBenchmark::streamThroughSockets);
      printCost("runtime", () -> streamThroughRuntime(null));
      printCost("tls", () -> streamThroughRuntime(credentials));
    }
  }

  private static void printCost(String name, TaskGroup.Task round)
      throws IOException, InterruptedException {
    double startCpuSeconds = TaskGroup.getProcessCpuSeconds();
    long startNs = System.nanoTime();
    round.run();
    double gigabytes = 1e-9 * FRAME_BYTES * FRAMES_PER_ROUND;
    System.out.printf(
        "%-8s %.2f CPU-s/GB %.2f GB/s%n",
        name,
        (TaskGroup.getProcessCpuSeconds() - startCpuSeconds) / gigabytes,
        gigabytes * 1e9 / (double) (System.nanoTime() - startNs));
  }

  private static void streamThroughSockets() throws IOException, InterruptedException {
    try (ServerSocketChannel server =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel output = SocketChannel.open(server.getLocalAddress());
        SocketChannel input = server.accept()) {
      TaskGroup writer = new TaskGroup("writer");
      writer.start(
          () -> {
            ByteBuffer frame = ByteBuffer.allocateDirect(FRAME_BYTES);
            for (int index = 0; index < FRAMES_PER_ROUND; index++) {
              output.write(frame.clear());
            }
          });
      ByteBuffer buffer = ByteBuffer.allocateDirect(FRAME_BYTES);
      for (long remaining = (long) FRAME_BYTES * FRAMES_PER_ROUND; remaining > 0; ) {
        remaining -= input.read(buffer.clear());
      }
      writer.join();
    }
  }

  private static void streamThroughRuntime(@Nullable Credentials credentials)
      throws IOException, InterruptedException {
    Semaphore completion = new Semaphore(0);
    try (SystemRuntime server = new SystemRuntime("server", 1, credentials);
        SystemRuntime client = new SystemRuntime("client", 1, credentials)) {
      Endpoint endpoint =
          server
              .call(
                  () ->
                      server
                          .getNetwork()
                          .listen(
                              new Endpoint("127.0.0.1", 0),
                              Permission.NODE,
                              _ -> new FrameStream(completion)))
              .getEndpoint();
      client.call(() -> client.getNetwork().connect(endpoint, new FrameStream(completion)));
      completion.acquire();
    }
  }

  /** Sends one round on an outgoing connection, and counts one round on an incoming one. */
  private static final class FrameStream implements Connection.Handler {
    private final byte[] frame = new byte[FRAME_BYTES];
    private final Semaphore completion;
    private int frameCount;

    FrameStream(Semaphore completion) {
      this.completion = completion;
    }

    @Override
    public void onConnected(Connection connection) {
      onWritable(connection);
    }

    @Override
    public void onWritable(Connection connection) {
      for (; frameCount < FRAMES_PER_ROUND && connection.isWritable(); frameCount++) {
        connection.send(frame);
      }
    }

    @Override
    public void onFrame(Connection connection, byte[] received) {
      if (++frameCount == FRAMES_PER_ROUND) {
        completion.release();
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      if (frameCount < FRAMES_PER_ROUND) {
        throw new IllegalStateException("the connection closed early: " + reason);
      }
    }
  }
}
