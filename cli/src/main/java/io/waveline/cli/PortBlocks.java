package io.waveline.cli;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves loopback ports for processes that bind them only later. A UDP socket on the last port of
 * a block stays open until this process exits, so that no other process reserves the same block.
 */
final class PortBlocks {
  /** The range lies below Linux's ephemeral ports, which outgoing connections may take. */
  private static final int MIN_PORT = 24_000;

  private static final int MAX_PORT = 32_000;
  private static final int BLOCK_SIZE = 16;

  /** An unreachable socket would be closed by the garbage collector. */
  private static final List<DatagramSocket> LOCKS = new ArrayList<>();

  private PortBlocks() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  static synchronized int reservePorts(int portCount) throws IOException {
    int firstBlock = ThreadLocalRandom.current().nextInt((MAX_PORT - MIN_PORT) / BLOCK_SIZE / 2);
    int basePort = MIN_PORT + BLOCK_SIZE * firstBlock;
    for (int port = basePort; port <= basePort + portCount; port += BLOCK_SIZE) {
      try {
        reserveBlock(port);
      } catch (BindException inUse) {
        if (port >= MAX_PORT) {
          throw inUse;
        }
        basePort = port + BLOCK_SIZE;
      }
    }
    return basePort;
  }

  private static void reserveBlock(int firstPort) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    LOCKS.add(new DatagramSocket(firstPort + BLOCK_SIZE - 1, loopback));
    for (int port = firstPort; port < firstPort + BLOCK_SIZE; port++) {
      new ServerSocket(port, 1, loopback).close();
    }
  }
}
