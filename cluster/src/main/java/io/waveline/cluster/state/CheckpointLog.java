package io.waveline.cluster.state;

import io.waveline.cluster.checkpoint.CheckpointMessages;
import io.waveline.cluster.checkpoint.Checkpoints.CheckpointManifest;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The checkpoint manifests of the latest commits, from the first one that is not empty. */
public final class CheckpointLog implements SnapshotPart {
  /** The log version from which every member retains the blobs that a manifest lists. */
  public static final int MIN_LOG_VERSION = 16;

  static final int RETAINED_COUNT = 3;

  private final Deque<CheckpointManifest> manifests = new ArrayDeque<>();

  public CheckpointManifest getLastManifest() {
    return manifests.isEmpty() ? CheckpointManifest.getDefaultInstance() : manifests.getLast();
  }

  void addManifest(CheckpointManifest manifest) {
    manifests.add(manifest);
    while (manifests.size() > RETAINED_COUNT
        || (!manifests.isEmpty() && manifests.getFirst().getBlobsCount() == 0)) {
      manifests.removeFirst();
    }
  }

  /** Returns the blobs of the latest commit first. */
  List<ContentHash> listBlobHashes() {
    return manifests.reversed().stream()
        .flatMap(manifest -> CheckpointMessages.listBlobHashes(manifest).stream())
        .toList();
  }

  static CheckpointManifest readManifest(BinaryReader reader) {
    return CheckpointMessages.parseMessage(CheckpointManifest.parser(), reader.readBytes());
  }

  @Override
  public String getPartName() {
    return "checkpoints";
  }

  @Override
  public boolean isOmitted() {
    return manifests.isEmpty();
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeList(manifests, (manifest, _) -> writer.writeBytes(manifest.toByteArray()));
  }

  @Override
  public void clear() {
    manifests.clear();
  }

  @Override
  public void restoreFrom(BinaryReader reader) {
    manifests.addAll(reader.readList(CheckpointLog::readManifest));
  }
}
