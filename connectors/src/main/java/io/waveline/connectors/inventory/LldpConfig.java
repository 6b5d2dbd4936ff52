package io.waveline.connectors.inventory;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code lldp} section. In a command, {@code {switch}} stands for the name of a switch. */
record LldpConfig(
    List<String> switches,
    @Nullable List<String> neighborsCommand,
    @Nullable List<String> interfacesCommand,
    @Nullable List<String> bundlesCommand,
    @Nullable String addressInterface,
    @Nullable Pattern hostPattern) {
  LldpConfig {
    if (switches == null || switches.isEmpty() || switches.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("switches must list the names of the fabric's switches");
    }
    switches = switches.stream().distinct().toList();
    if (Stream.of(neighborsCommand, interfacesCommand, bundlesCommand)
        .anyMatch(
            command ->
                command != null
                    && (command.isEmpty() || command.stream().anyMatch(Objects::isNull)))) {
      throw new IllegalArgumentException("a command must list a program and its arguments");
    }
  }

  List<String> resolveNeighborsCommand() {
    return resolveCommand(neighborsCommand, "lldpcli -f json0 show neighbors");
  }

  List<String> resolveInterfacesCommand() {
    return resolveCommand(interfacesCommand, "vtysh -c 'show interface json'");
  }

  List<String> resolveBundlesCommand() {
    return resolveCommand(bundlesCommand, "ip -json -details link show");
  }

  private static List<String> resolveCommand(@Nullable List<String> command, String remoteCommand) {
    return command != null
        ? command
        : List.of("ssh", "-o", "BatchMode=yes", "--", "{switch}", remoteCommand);
  }
}
