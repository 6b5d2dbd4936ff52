package io.waveline.connectors.routes.gnmi;

import io.waveline.common.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * One table of SONiC's APPL_DB. A notification has a JSON object with all fields of each changed
 * key, and an empty object for a deleted one.
 *
 * <p>The server omits an entry that equals the one that it sent last, even if it has sent a
 * deletion since. The deletion of that key therefore proves nothing. The entry is in doubt until a
 * subscription to the key alone has answered, and that stays open while an entry could be omitted.
 */
final class SonicTable {
  /** After another key has been sent, a watch stays open this long for what it has under way. */
  private static final long WATCH_LINGER_MS = 5_000;

  private static final long RETRY_DELAY_MS = 30_000;

  /** A switch accepts 100 subscriptions by default. */
  private static final int MAX_WATCH_COUNT = 16;

  interface Listener {
    void putEntry(String key, JsonNode fields);

    void removeEntry(String key);

    /** The entry may or may not exist. */
    default void markDoubtful(String key) {
      removeEntry(key);
    }
  }

  /** Opens further subscriptions to the switch. */
  interface Subscriber {
    /** Returns the task that cancels the subscription. No callback runs after it. */
    Runnable subscribeToPath(
        Gnmi.Path path, Consumer<Gnmi.Notification> onNotification, Runnable onEnd);
  }

  private static final class Watch {
    @Nullable Runnable cancellation;
    long answeredMs = Long.MAX_VALUE;
    long supersededMs = Long.MAX_VALUE;
    long retryMs;

    void cancelSubscription() {
      if (cancellation != null) {
        cancellation.run();
        cancellation = null;
      }
    }
  }

  private final String name;
  private final Listener listener;
  private final Subscriber subscriber;
  private final Map<String, Watch> watches = new HashMap<>();
  private boolean hasInitialEntries;
  private @Nullable String lastSentKey;

  SonicTable(String name, Listener listener, Subscriber subscriber) {
    this.name = name;
    this.listener = listener;
    this.subscriber = subscriber;
  }

  static Gnmi.Path createPath(String... elements) {
    Gnmi.Path.Builder path = Gnmi.Path.newBuilder();
    for (String element : elements) {
      path.addElemBuilder().setName(element);
    }
    return path.build();
  }

  String getName() {
    return name;
  }

  void applyValue(Gnmi.TypedValue value) {
    for (Map.Entry<String, JsonNode> entry : readObject(value).properties()) {
      String key = entry.getKey();
      boolean wasWatched = closeWatch(key);
      if (!entry.getValue().isEmpty()) {
        listener.putEntry(key, entry.getValue());
        lastSentKey = hasInitialEntries ? key : null;
      } else if (key.equals(lastSentKey) || wasWatched) {
        listener.markDoubtful(key);
        watches.put(key, new Watch());
      } else {
        listener.removeEntry(key);
      }
    }
    hasInitialEntries = true;
  }

  /** Opens and closes watches. Most deletions are followed by their key's new entry before that. */
  void updateWatches(long nowMs) {
    long openCount = watches.values().stream().filter(watch -> watch.cancellation != null).count();
    for (Map.Entry<String, Watch> entry : Map.copyOf(watches).entrySet()) {
      String key = entry.getKey();
      Watch watch = entry.getValue();
      if (!key.equals(lastSentKey)) {
        watch.supersededMs = Math.min(watch.supersededMs, nowMs);
      }
      if (Math.max(watch.answeredMs, watch.supersededMs) <= nowMs - WATCH_LINGER_MS) {
        closeWatch(key);
      } else if (watch.cancellation == null
          && watch.retryMs <= nowMs
          && openCount++ < MAX_WATCH_COUNT) {
        watch.cancellation =
            subscriber.subscribeToPath(
                createPath(name, key),
                notification -> applyAnswer(key, watch, notification),
                () -> failWatch(key, watch));
      }
    }
  }

  void closeWatches() {
    watches.values().forEach(Watch::cancelSubscription);
    watches.clear();
  }

  /** A subscription to one key gives its fields, or an empty object while it does not exist. */
  private void applyAnswer(String key, Watch watch, Gnmi.Notification notification) {
    try {
      for (Gnmi.Update update : notification.getUpdateList()) {
        JsonNode fields = readObject(update.getVal());
        if (fields.isEmpty()) {
          listener.removeEntry(key);
          watch.answeredMs = System.currentTimeMillis();
        } else {
          listener.putEntry(key, fields);
          closeWatch(key);
        }
      }
    } catch (IllegalArgumentException | JacksonException _) {
      failWatch(key, watch);
    }
  }

  private void failWatch(String key, Watch watch) {
    watch.cancelSubscription();
    watch.answeredMs = Long.MAX_VALUE;
    watch.retryMs = System.currentTimeMillis() + RETRY_DELAY_MS;
    listener.markDoubtful(key);
  }

  private boolean closeWatch(String key) {
    Watch watch = watches.remove(key);
    if (watch != null) {
      watch.cancelSubscription();
    }
    return watch != null;
  }

  private JsonNode readObject(Gnmi.TypedValue value) {
    JsonNode node = Json.MAPPER.readTree(value.getJsonIetfVal().toByteArray());
    if (!node.isObject()) {
      throw new IllegalArgumentException("the value of " + name + " is not a JSON_IETF object");
    }
    return node;
  }
}
