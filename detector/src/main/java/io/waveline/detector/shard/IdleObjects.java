package io.waveline.detector.shard;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * Large objects that wait for reuse. A backlog leaves many more than later windows need, so the
 * collector may free them. Thread-safe.
 */
final class IdleObjects<T> {
  private final Deque<SoftReference<T>> references = new ConcurrentLinkedDeque<>();

  void addObject(T object) {
    references.push(new SoftReference<>(object));
  }

  /** Removes and returns the latest object, or returns null if there is none. */
  @Nullable T pollObject() {
    for (SoftReference<T> next = references.poll(); next != null; next = references.poll()) {
      T object = next.get();
      if (object != null) {
        return object;
      }
    }
    return null;
  }
}
