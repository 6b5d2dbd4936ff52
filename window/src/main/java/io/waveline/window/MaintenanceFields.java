package io.waveline.window;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Json;
import java.util.Collection;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Validates the JSON object of a {@link Maintenance}, for datasets and for the API. */
public final class MaintenanceFields {
  private static final int MAX_TEXT_LENGTH = 1_000;

  /** The year 9999. A larger value is a time in microseconds or nanoseconds. */
  private static final long MAX_TIME_MS = 253_402_300_799_999L;

  private final JsonNode fields;

  /** Throws {@link InvalidInputException} unless {@code json} is one object. */
  public MaintenanceFields(byte[] json) {
    try {
      fields = Json.MAPPER.readTree(json);
    } catch (JacksonException failure) {
      throw new InvalidInputException("invalid JSON: " + failure.getOriginalMessage());
    }
    if (!fields.isObject()) {
      throw new InvalidInputException("expected a JSON object");
    }
  }

  public Collection<String> listNames() {
    return fields.propertyNames();
  }

  /** Returns the maintenance with the object's target and reason. */
  public Maintenance createMaintenance(String id, long startMs, long endMs) {
    String link = findText("link").orElse(null);
    String device = findText("device").orElse(null);
    String region = findText("region").orElse(null);
    MaintenanceTarget target = MaintenanceTarget.selectTarget(link, device, region);
    if (endMs < startMs) {
      throw new InvalidInputException(
          "end_ms %d of %s is before start_ms %d".formatted(endMs, target, startMs));
    }
    String reason =
        findText("reason")
            .filter(text -> !text.isBlank())
            .orElseThrow(() -> new InvalidInputException("reason is missing or blank"));
    return new Maintenance(id, link, device, region, reason, startMs, endMs);
  }

  public Optional<String> findText(String name) {
    if (!fields.hasNonNull(name)) {
      return Optional.empty();
    }
    JsonNode value = fields.get(name);
    if (!value.isString()
        || value.asString().length() > MAX_TEXT_LENGTH
        || value.asString().chars().anyMatch(Character::isISOControl)) {
      throw new InvalidInputException(
          "%s must be a string of at most %d characters, without control characters"
              .formatted(name, MAX_TEXT_LENGTH));
    }
    return Optional.of(value.asString());
  }

  public Optional<Long> findMilliseconds(String name) {
    if (!fields.hasNonNull(name)) {
      return Optional.empty();
    }
    JsonNode value = fields.get(name);
    if (!(value.isInt() || value.isLong()) || value.asLong() < 0 || value.asLong() > MAX_TIME_MS) {
      throw new InvalidInputException(
          "%s must be an integer from 0 to %d, in milliseconds".formatted(name, MAX_TIME_MS));
    }
    return Optional.of(value.asLong());
  }

  public long requireMilliseconds(String name) {
    return findMilliseconds(name)
        .orElseThrow(() -> new InvalidInputException(name + " is missing"));
  }
}
