package io.waveline.cluster.pipeline.checkpoint;

import io.waveline.consensus.Lease;
import io.waveline.runtime.EventLoop;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sync of some blobs, which its owner repeats until it succeeds. */
public final class BlobUpload {
  private static final long RETRY_DELAY_MS = 500;

  private final EventLoop loop;
  private final Runnable onFinished;
  private @Nullable Lease lease;
  private boolean running;
  private boolean failing;

  /** {@code onFinished} runs after a success, and when a failed upload may be repeated. */
  public BlobUpload(EventLoop loop, Runnable onFinished) {
    this.loop = loop;
    this.onFinished = onFinished;
  }

  public @Nullable Lease getLease() {
    return lease;
  }

  public void discardLease() {
    lease = null;
  }

  public boolean isFailing() {
    return failing;
  }

  /** Calls {@code upload} with a success and a failure callback, unless it runs or succeeded. */
  public void startIfNeeded(BiConsumer<Consumer<Lease>, Consumer<String>> upload) {
    if (lease != null || running) {
      return;
    }
    running = true;
    upload.accept(
        granted -> {
          lease = granted;
          failing = false;
          finishUpload();
        },
        _ -> {
          failing = true;
          loop.schedule(RETRY_DELAY_MS, this::finishUpload);
        });
  }

  private void finishUpload() {
    running = false;
    onFinished.run();
  }
}
