package io.waveline.cluster.state;

import io.waveline.common.ContentHash;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches blobs, decodes each once on the compute pool, and keeps the most recently used. */
public final class BlobCache<T> {
  private final EventLoop loop;
  private final BlobStore blobs;
  private final int capacity;
  private final Function<byte[], T> decoder;
  private final SequencedMap<ContentHash, T> values = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<ContentHash, List<Consumer<Optional<T>>>> callbacksByHash = new TreeMap<>();

  public BlobCache(EventLoop loop, BlobStore blobs, int capacity, Function<byte[], T> decoder) {
    this.loop = loop;
    this.blobs = blobs;
    this.capacity = capacity;
    this.decoder = decoder;
  }

  public @Nullable T getIfPresent(ContentHash hash) {
    return values.get(hash);
  }

  void put(ContentHash hash, T value) {
    values.putIfAbsent(hash, value);
    if (values.size() > capacity) {
      values.pollFirstEntry();
    }
  }

  /** Passes the decoded blob to {@code callback}, or empty if no reachable node has it. */
  public void load(ContentHash hash, Consumer<Optional<T>> callback) {
    T cached = values.get(hash);
    if (cached != null) {
      loop.execute(() -> callback.accept(Optional.of(cached)));
      return;
    }
    List<Consumer<Optional<T>>> callbacks =
        callbacksByHash.computeIfAbsent(hash, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() > 1) {
      return;
    }
    Consumer<Optional<T>> finish =
        value -> {
          value.ifPresent(present -> put(hash, present));
          callbacksByHash.remove(hash);
          callbacks.forEach(waiting -> waiting.accept(value));
        };
    blobs.fetch(
        hash,
        bytes -> loop.offload(() -> Optional.of(decoder.apply(bytes)), finish),
        _ -> finish.accept(Optional.empty()));
  }
}
