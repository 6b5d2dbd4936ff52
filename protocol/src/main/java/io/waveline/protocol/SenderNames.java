package io.waveline.protocol;

import io.waveline.common.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** The names by which an operator declares senders. Unlike an id, a name outlasts a restart. */
public final class SenderNames {
  public static final String NONE = "";

  private SenderNames() {}

  public static String requireValidName(@Nullable String name) {
    if (name == null || !name.matches("[A-Za-z0-9._-]{1,64}")) {
      throw new InvalidInputException(
          "a sender's name must have 1 to 64 letters, digits, '.', '_' and '-', got '%s'"
              .formatted(name));
    }
    return name;
  }

  /** Checks a configured name, which may be absent. */
  public static String resolveName(@Nullable String name) {
    return name == null ? NONE : requireValidName(name);
  }
}
