package io.waveline.cluster.pipeline.verify;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.WindowManifest;
import io.waveline.cluster.state.CommittedWindow;
import io.waveline.common.Compression;
import io.waveline.detector.hashing.HashLearner;
import io.waveline.fabric.hashing.LearnedHashes;
import io.waveline.storage.segment.FetchResult;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the learned hashes from the checkpoint with which a committed window began. */
public record LearnedHashLoader(NodeServices services) {
  /**
   * The result is empty if no reachable node has the checkpoint. {@code context} is the window's.
   */
  public void loadHashes(
      CommittedWindow window, WindowContext context, Consumer<Optional<LearnedHashes>> callback) {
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

  private static LearnedHashes decodeHashes(byte[] compressed, WindowContext context) {
    byte[] checkpoint = Compression.decompress(compressed);
    return checkpoint.length == 0
        ? LearnedHashes.EMPTY
        : HashLearner.readFrom(Checkpoint.decode(checkpoint), context).collectModels();
  }
}
