package io.waveline.cluster.pipeline.verify;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.detector.DistrustedSwitches;
import io.waveline.detector.hashing.HashLearner;
import io.waveline.fabric.hashing.LearnedHashes;
import io.waveline.storage.segment.FetchResult;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Reads the learned and the distrusted hashes from the checkpoint with which a committed window
 * began.
 */
public record LearnedHashLoader(NodeServices services) {
  /** {@code distrustedSwitches} has names, so it also applies to other topologies. */
  public record WindowHashes(
      ContentHash topologyHash, LearnedHashes learned, Set<String> distrustedSwitches) {}

  /**
   * The result is empty if no reachable node has the checkpoint. {@code context} is the window's.
   */
  public void loadHashes(
      CommittedWindow window, WindowContext context, Consumer<Optional<WindowHashes>> callback) {
    Consumer<FetchResult> onCheckpoint =
        result -> {
          if (result instanceof FetchResult.Found(byte[] content)) {
            services.loop().offload(() -> Optional.of(decodeHashes(content, context)), callback);
          } else {
            callback.accept(Optional.empty());
          }
        };
    services
        .blobs()
        .fetch(
            window.manifestHash(),
            manifest ->
                services
                    .segments()
                    .fetch(WindowManifest.decode(manifest).checkpoint(), onCheckpoint),
            _ -> callback.accept(Optional.empty()));
  }

  private static WindowHashes decodeHashes(byte[] compressed, WindowContext context) {
    ContentHash topologyHash = context.topology().getContentHash();
    byte[] encoded = Compression.decompress(compressed);
    if (encoded.length == 0) {
      return new WindowHashes(topologyHash, LearnedHashes.EMPTY, Set.of());
    }
    Checkpoint checkpoint = Checkpoint.decode(encoded);
    return new WindowHashes(
        topologyHash,
        HashLearner.readFrom(checkpoint, context).collectModels(),
        DistrustedSwitches.readNames(checkpoint, context));
  }
}
