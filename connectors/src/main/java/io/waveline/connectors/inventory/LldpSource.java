package io.waveline.connectors.inventory;

import io.waveline.connectors.ConcurrentRequests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Queries each switch for its interfaces and LLDP neighbors. */
final class LldpSource implements InventorySource {
  private static final int CONCURRENCY = 64;

  private final LldpConfig config;
  private final Path directory;

  LldpSource(LldpConfig config, Path configFile) {
    this.config = config;
    directory = configFile.toAbsolutePath().resolveSibling(".");
  }

  /**
   * A switch that does not answer keeps its rows of {@code previous}; without any, it is an error.
   */
  @Override
  public Inventory readInventory(Inventory previous, Consumer<String> warnings) throws IOException {
    Set<String> knownNames =
        previous.devices().stream().map(device -> device.get("name")).collect(Collectors.toSet());
    List<Optional<SwitchReport>> reports =
        ConcurrentRequests.sendAll(
            config.switches(),
            CONCURRENCY,
            name -> {
              try {
                return Optional.of(SwitchReport.querySwitch(name, config, directory));
              } catch (IOException failure) {
                if (!knownNames.contains(name)) {
                  throw failure;
                }
                warnings.accept(
                    "switch " + name + " keeps its known cables, because " + failure.getMessage());
                return Optional.empty();
              }
            });
    if (reports.stream().allMatch(Optional::isEmpty)) {
      throw new IOException("none of the " + reports.size() + " switches answered");
    }
    return new LldpCabling(config, reports.stream().flatMap(Optional::stream).toList(), warnings)
        .buildInventory(previous);
  }
}
