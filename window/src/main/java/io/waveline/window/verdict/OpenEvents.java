package io.waveline.window.verdict;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Json;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@code raised} events of a feed that are not superseded, at most one for each key. */
final class OpenEvents<E extends FeedEvent> {
  /** Creates the next event of a key; {@code superseded} is null for a {@code raised} event. */
  interface EventFactory<E> {
    E createEvent(AlarmEvent.Type type, @Nullable E superseded);
  }

  private final SortedMap<String, E> eventByKey = new TreeMap<>();

  /**
   * Raises or supersedes {@code key}, and returns the event; empty if it has that state already.
   */
  Optional<E> applyChange(String key, boolean isRaised, EventFactory<E> factory) {
    if (isRaised == eventByKey.containsKey(key)) {
      return Optional.empty();
    }
    if (!isRaised) {
      return Optional.of(factory.createEvent(AlarmEvent.Type.SUPERSEDED, eventByKey.remove(key)));
    }
    E event = factory.createEvent(AlarmEvent.Type.RAISED, null);
    eventByKey.put(key, event);
    return Optional.of(event);
  }

  Optional<E> findEvent(String key) {
    return Optional.ofNullable(eventByKey.get(key));
  }

  /** Returns the events in the order of their keys. */
  List<E> listEvents() {
    return List.copyOf(eventByKey.values());
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        eventByKey.values(),
        (event, output) -> output.writeBytes(Json.MAPPER.writeValueAsBytes(event)));
  }

  void readFrom(BinaryReader reader, Class<E> eventClass, Function<E, String> getKey) {
    reader
        .readList(input -> Json.MAPPER.readValue(input.readBytes(), eventClass))
        .forEach(event -> eventByKey.put(getKey.apply(event), event));
  }
}
