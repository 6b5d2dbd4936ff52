package io.waveline.tools;

import io.waveline.cli.CommandProvider;
import java.util.List;

/** Adds the tools to the waveline command. */
public final class ToolCommands implements CommandProvider {
  @Override
  public List<Class<?>> getCommands() {
    return List.of(
        DemoCommand.class, SimulateCommand.class, EvaluateCommand.class, BenchCommand.class);
  }
}
