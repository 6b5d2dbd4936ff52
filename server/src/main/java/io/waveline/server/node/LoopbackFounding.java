package io.waveline.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.waveline.common.FileChecks;
import io.waveline.consensus.ControlLog;
import io.waveline.consensus.peer.HistoryIds;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.system.FileDisk;
import io.waveline.server.config.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the first start of a configuration whose members are all on loopback as the request to
 * found their cluster, so that a trial on one machine needs no further command. A marker file
 * records that the configuration has had a cluster. It is beside the configuration, because it must
 * outlast a lost data directory.
 */
final class LoopbackFounding {
  private static final Logger LOG = LoggerFactory.getLogger(LoopbackFounding.class);

  private final Path directory;
  private final String markerName;
  private final byte[] markerContent;
  private boolean isMarkerWritten;

  private LoopbackFounding(NodeSettings settings) {
    directory = settings.file().toAbsolutePath().resolveSibling("");
    markerName =
        "%s.%d.initialized".formatted(settings.file().getFileName(), settings.localMember().id());
    markerContent = (settings.config().clusterId() + "\n").getBytes(UTF_8);
  }

  /** Returns the founding that this start requests, if any. It may block to resolve host names. */
  static Optional<LoopbackFounding> findPending(NodeSettings settings) throws IOException {
    LoopbackFounding founding = new LoopbackFounding(settings);
    return !founding.hasMarker()
            && Files.isWritable(founding.directory)
            && settings.config().toMembers().stream()
                .allMatch(member -> member.peerAddress().isLoopback())
        ? Optional.of(founding)
        : Optional.empty();
  }

  /** Runs on the event loop. */
  void requestFounding(EventLoop loop, ControlLog<?> controlLog) {
    controlLog.requestFounding(ControlLog.NO_TIMEOUT);
    controlLog.addListener(() -> writeMarkerIfFounded(loop, controlLog));
    writeMarkerIfFounded(loop, controlLog);
  }

  private boolean hasMarker() throws IOException {
    Path marker = directory.resolve(markerName);
    return FileChecks.exists(marker) && Arrays.equals(Files.readAllBytes(marker), markerContent);
  }

  private void writeMarkerIfFounded(EventLoop loop, ControlLog<?> controlLog) {
    if (!isMarkerWritten && controlLog.getHistoryId() != HistoryIds.NONE) {
      isMarkerWritten = true;
      loop.runIo(
          () -> new FileDisk(directory).writeAtomically(markerName, markerContent),
          () -> {},
          failure ->
              LOG.warn("cannot write {}: {}", directory.resolve(markerName), failure.toString()));
    }
  }
}
