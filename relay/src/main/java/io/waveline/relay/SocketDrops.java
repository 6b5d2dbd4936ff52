package io.waveline.relay;

import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads how many datagrams Linux dropped at a relay's sockets. Java has no API for that. */
final class SocketDrops {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketDrops.class);
  private static final Path PROCESS = Path.of("/proc/self");
  private static final List<Path> TABLES =
      List.of(PROCESS.resolve("net/udp"), PROCESS.resolve("net/udp6"));
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int INODE_COLUMN = 9;
  private static final int DROPS_COLUMN = 12;

  private final List<String> portSuffixes;

  /** Another process can use the same port at another address. */
  private final Set<String> openFiles = new HashSet<>();

  /** A table that changes while it is read can omit a socket. */
  private final Map<String, Long> countsByInode = new HashMap<>();

  private boolean hasWarned;

  SocketDrops(List<Endpoint> boundEndpoints) {
    portSuffixes =
        boundEndpoints.stream().map(endpoint -> ":%04X".formatted(endpoint.port())).toList();
  }

  /** Returns the count since the sockets were bound, or null if the system does not report it. */
  @Nullable Long readCount() {
    try {
      if (openFiles.isEmpty()) {
        readOpenFiles();
      }
      for (Path table : TABLES) {
        if (Files.exists(table)) {
          Files.readAllLines(table).forEach(this::readRow);
        }
      }
    } catch (IOException _) {
      return null;
    }
    long count = countsByInode.values().stream().mapToLong(Long::longValue).sum();
    if (count > 0 && !hasWarned) {
      hasWarned = true;
      LOGGER.warn(
          "the kernel has dropped {} datagrams at the sockets; give the relay more CPU, or raise net.core.rmem_max",
          count);
    }
    return count;
  }

  private void readOpenFiles() throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(PROCESS.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        try {
          openFiles.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException _) {
          // Another thread has closed it.
        }
      }
    }
  }

  private void readRow(String row) {
    String[] columns = row.strip().split(" +", -1);
    if (columns.length > DROPS_COLUMN
        && portSuffixes.stream().anyMatch(columns[LOCAL_ADDRESS_COLUMN]::endsWith)
        && openFiles.contains("socket:[" + columns[INODE_COLUMN] + "]")) {
      countsByInode.put(columns[INODE_COLUMN], Long.parseLong(columns[DROPS_COLUMN]));
    }
  }
}
