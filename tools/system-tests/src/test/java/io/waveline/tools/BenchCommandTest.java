package io.waveline.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.benchmarks.Measurement;
import io.waveline.benchmarks.Report;
import io.waveline.cli.Waveline;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandTest {
  @Test
  @Timeout(120)
  void reportsTheSurgeAndDetectsAMissingRecord(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("part.json");
    String arguments =
        "bench tiny --nodes 1 --threads 2 --speed 0 --set duration_s=30 --surge 10 10 4 --output";
    StringWriter output = new StringWriter();
    int status =
        Waveline.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute(
                Stream.concat(Stream.of(arguments.split(" ")), Stream.of(file.toString()))
                    .toArray(String[]::new));
    assertThat(status).as("%s", output).isZero();

    Measurement measurement = Measurement.read(file);
    List<Report.Column> phases = Report.create(List.of(measurement)).phases();
    assertThat(phases).extracting(Report.Column::name).startsWith("warm-up", "surge", "after");
    assertThat(phases.get(1).figures().get("records"))
        .isGreaterThan(2 * phases.get(0).figures().get("records"));
    measurement.deliveredCounts()[1]++;
    assertThat(Report.create(List.of(measurement)).failures())
        .singleElement()
        .asString()
        .contains("wrong record count");
  }

  @Test
  @Timeout(120)
  void expectsEachRecordInTheWindowOfItsDatagram() {
    String arguments =
        "bench wavecrest --seed 17000001 --nodes 1 --threads 1 --speed 0 --set duration_s=15"
            + " --set events=[] --set fabric.pods_per_region=2 --set fabric.racks_per_pod=8"
            + " --set fabric.cabling.rack_switches=2";
    StringWriter output = new StringWriter();
    int status =
        Waveline.createCommandLine().setOut(new PrintWriter(output)).execute(arguments.split(" "));
    assertThat(status).as("%s", output).isZero();
  }
}
