package io.waveline.cli;

import io.waveline.cluster.state.Backup;
import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import java.io.IOException;

/** Downloads a running cluster's replicated state and the blobs that a reader needs. */
final class StateDownload {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private StateDownload() {}

  /** Computes a result from a snapshot of the state. */
  interface SnapshotReader<T> {
    T readSnapshot(byte[] snapshot, Backup.BlobSource blobs) throws IOException;
  }

  /** Starts again with a newer state if the cluster has deleted a blob in the meantime. */
  static <T> T readState(ClusterClient client, SnapshotReader<T> reader) throws IOException {
    for (int attempt = 1; ; attempt++) {
      byte[] snapshot = client.get("/api/v1/backup/state");
      try {
        return reader.readSnapshot(snapshot, hash -> client.get("/api/v1/backup/blobs/" + hash));
      } catch (InvalidInputException refusal) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw refusal;
        }
      }
    }
  }
}
