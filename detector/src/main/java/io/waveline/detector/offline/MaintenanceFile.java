package io.waveline.detector.offline;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import io.waveline.window.Maintenance;
import io.waveline.window.MaintenanceFields;
import io.waveline.window.MaintenanceTarget;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The optional {@code maintenance.jsonl} of a dataset. */
public final class MaintenanceFile {
  public static final String FILE_NAME = "maintenance.jsonl";

  private MaintenanceFile() {}

  /** {@code warnings} receives the targets that are not in {@code topology}. */
  public static List<Maintenance> readPeriods(
      Path datasetDirectory, Topology topology, Consumer<String> warnings) throws IOException {
    Path file = datasetDirectory.resolve(FILE_NAME);
    // This charset maps each byte to itself, so the JSON parser reports invalid UTF-8 with its
    // line.
    List<String> lines =
        Files.notExists(file) ? List.of() : Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    List<Maintenance> periods = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).isBlank()) {
        continue;
      }
      try {
        periods.add(parseLine(lines.get(index).getBytes(StandardCharsets.ISO_8859_1)));
      } catch (InvalidInputException failure) {
        throw new InvalidInputException(
            file.toString(), index + 1, String.valueOf(failure.getMessage()));
      }
      MaintenanceTarget target = periods.getLast().getTarget();
      if (!target.existsIn(topology)) {
        warnings.accept("%s:%d: the inventory has no %s".formatted(file, index + 1, target));
      }
    }
    return periods;
  }

  private static Maintenance parseLine(byte[] line) {
    MaintenanceFields fields = new MaintenanceFields(line);
    return fields.createMaintenance(
        fields.findText("id").orElse(""),
        fields.requireMilliseconds("start_ms"),
        fields.requireMilliseconds("end_ms"));
  }
}
