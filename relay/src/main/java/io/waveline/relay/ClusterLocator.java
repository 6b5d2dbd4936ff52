package io.waveline.relay;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Placement;
import io.waveline.protocol.client.ClusterSeeds;
import io.waveline.protocol.sender.Sender;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.Network;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Directs a relay's senders to the cluster that the configuration names. The nodes of the saved
 * placement serve only while that cannot be asked, if the configuration and their history are the
 * same, or if they have a member at a configured address.
 */
final class ClusterLocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterLocator.class);
  private static final String FILE = "cluster";

  /** Lets a discovery that succeeds take precedence over the saved nodes. */
  private static final long FALLBACK_DELAY_MS = 2_000;

  private record SavedHistory(String clusterId, long historyId) {}

  private final Disk disk;
  private final Relay.Discovery discovery;
  private volatile @Nullable ClusterSeeds seeds;
  private volatile @Nullable SavedHistory saved;
  private @Nullable SavedHistory probed;
  private boolean isFailing;

  ClusterLocator(Disk disk, Relay.Discovery discovery) throws IOException {
    this.disk = disk;
    this.discovery = discovery;
    byte[] content = StateFiles.read(disk, FILE);
    BinaryReader reader = content == null ? null : new BinaryReader(content);
    if (reader != null && reader.readString().equals(discovery.target())) {
      saved = new SavedHistory(reader.readString(), reader.readLong());
    }
  }

  boolean hasSeeds() {
    return seeds != null;
  }

  void discoverSeeds() throws IOException {
    seeds = discovery.request().run();
  }

  /** Returns whether the discovery succeeded. */
  boolean tryDiscoverSeeds() {
    try {
      discoverSeeds();
      isFailing = false;
    } catch (IOException | InvalidInputException failure) {
      if (!isFailing) {
        LOGGER.warn("cannot list the cluster's nodes; retrying: {}", failure.getMessage());
      }
      isFailing = true;
    }
    return !isFailing;
  }

  /** Any thread may call it. */
  void directSender(EventLoop loop, Sender sender, @Nullable Placement placement) {
    loop.execute(
        () -> {
          ClusterSeeds discovered = seeds;
          if (discovered != null) {
            sender.setCluster(discovered);
          } else if (placement != null) {
            loop.schedule(FALLBACK_DELAY_MS, () -> resumeHistory(sender, placement.getNodes()));
          }
        });
  }

  /**
   * Finds the history of saved {@code nodes} for which none was saved with this configuration,
   * until the discovery succeeds. Any thread may call it.
   */
  void probeSavedNodes(
      EventLoop loop, Network network, List<Endpoint> nodes, Supplier<Sender> sender) {
    MemberProbe probe =
        new MemberProbe(
            loop,
            network,
            discovery.httpAddresses(),
            members -> {
              if (seeds == null) {
                probed = new SavedHistory(members.clusterId(), members.historyId());
                resumeHistory(sender.get(), nodes);
              }
            });
    loop.execute(() -> scheduleProbe(loop, probe, nodes));
  }

  private void scheduleProbe(EventLoop loop, MemberProbe probe, List<Endpoint> nodes) {
    loop.schedule(
        FALLBACK_DELAY_MS,
        () -> {
          if (seeds == null && getHistory() == null) {
            probe.sendRequest(nodes);
            scheduleProbe(loop, probe, nodes);
          } else {
            probe.closeConnections();
          }
        });
  }

  private @Nullable SavedHistory getHistory() {
    return saved != null ? saved : probed;
  }

  private void resumeHistory(Sender sender, List<Endpoint> nodes) {
    SavedHistory history = getHistory();
    if (history != null) {
      sender.resumeHistory(new ClusterSeeds(history.clusterId(), nodes), history.historyId());
    }
  }

  void saveHistory(long historyId) throws IOException {
    ClusterSeeds discovered = seeds;
    if (discovered == null || historyId == Frame.NO_HISTORY) {
      return;
    }
    SavedHistory history = new SavedHistory(discovered.clusterId(), historyId);
    if (!history.equals(saved)) {
      StateFiles.write(
          disk,
          FILE,
          new BinaryWriter()
              .writeString(discovery.target())
              .writeString(history.clusterId())
              .writeLong(historyId)
              .toByteArray());
      saved = history;
    }
  }
}
