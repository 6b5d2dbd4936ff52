package io.waveline.cli;

import java.util.List;

/** A service through which another jar on the class path adds subcommands. */
public interface CommandProvider {
  /** Returns classes that have picocli's {@code Command} annotation. */
  List<Class<?>> getCommands();
}
