package io.waveline.cli;

import io.waveline.cluster.state.Backup;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import java.io.IOException;

/** Downloads a running cluster's replicated state and the blobs that a reader needs. */
final class StateDownload {
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final String STATE_PATH = "/api/v1/backup/state";

  private StateDownload() {}

  /** Computes a result from a snapshot of the state. */
  interface SnapshotReader<T> {
    T readSnapshot(byte[] snapshot, Backup.BlobSource blobs) throws IOException;
  }

  /** Starts again with a newer state if the cluster has deleted a blob in the meantime. */
  static <T> T readState(ClusterClient client, SnapshotReader<T> reader) throws IOException {
    for (int attempt = 1; ; attempt++) {
      byte[] snapshot = client.get(STATE_PATH);
      try {
        return reader.readSnapshot(snapshot, hash -> fetchBlob(client, hash));
      } catch (InvalidInputException refusal) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw refusal;
        }
      }
    }
  }

  private static byte[] fetchBlob(ClusterClient client, ContentHash hash) throws IOException {
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      try {
        return client.get("/api/v1/backup/blobs/" + hash);
      } catch (InvalidInputException refusal) {
        if (!Backup.refersToBlob(client.get(STATE_PATH), hash)) {
          throw refusal;
        }
      }
    }
    throw new Backup.LostBlobException(hash);
  }
}
