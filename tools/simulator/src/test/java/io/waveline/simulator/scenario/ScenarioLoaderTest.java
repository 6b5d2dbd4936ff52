package io.waveline.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioLoaderTest {
  @Test
  void drawDependsOnlyOnSeedAndKey() throws IOException {
    Scenario scenario = ScenarioLoader.load("small", 7, Map.of());
    Scenario changed =
        ScenarioLoader.load("small", 7, Map.of("fabric.regions", "3", "events.0.start_s", "20"));

    assertThat(changed.fabric().regions()).isEqualTo(3);
    assertThat(changed.events().getFirst().startS()).isEqualTo(20);
    assertThat(changed.events().getFirst().effect())
        .isEqualTo(scenario.events().getFirst().effect());
    assertThat(changed.traffic()).isEqualTo(scenario.traffic());
    assertThat(ScenarioLoader.load("small", 8, Map.of()).traffic())
        .isNotEqualTo(scenario.traffic());
  }

  @Test
  void repeatedEventDrawsEachInstanceWithinItsRange() {
    Scenario scenario =
        parse(
            "events: [{type: loss, repeat: 20, start_s: 10, every_s: 2, loss_rate: {log_uniform: [0.01, 0.02]}}]");

    assertThat(scenario.events()).hasSize(20);
    assertThat(scenario.events().getLast().startS()).isEqualTo(48);
    assertThat(scenario.events().stream().map(event -> ((Effect.Fault) event.effect()).lossRate()))
        .doesNotHaveDuplicates()
        .allMatch(rate -> rate >= 0.01 && rate <= 0.02);
  }

  @Test
  void byteOrderMarkAndCarriageReturnsChangeNothing() {
    assertThat(parse("\uFEFFduration_s: 9\r\nfabric:\r\n  planes: 3 \r\n\r\n"))
        .isEqualTo(parse("duration_s: 9\nfabric: {planes: 3}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          version: 2                                            | file:1: version: unsupported version 2
          extends: huge                                         | file:1: extends: "huge" is not one of
          duration_s: 5;fabric:;  planes: 2;  plane: 2          | file:4: fabric.plane: unknown key
          duration_s: 5;fabric:;  planes: 0                     | file:2: fabric: planes is 0; expected 1 to 16
          duration_s: 5;traffic: {utilization: {uniform: [2]}}  | file:2: traffic.utilization: uniform needs [low, high]
          export: {protocol: jflow}                             | file:1: export.protocol: expected one of [ipfix,
          export: {variants: [proxy]}                           | file:1: export.variants: expected a mapping
          events:;  - type: loss;  - type: fire                 | file:3: events.1.type: type 'fire' is not one of
          events:;  - type: loss;    loss_rate: 2               | file:2: events.0: loss_rate is 2; expected 0 to 1
          events:;  - type: drain;    loss_rate: 0.1            | file:3: events.0.loss_rate: unknown key
          events: 3                                             | file:1: events: expected a list
          """)
  void badScenarioIsRefusedWithLineAndCause(String lines, String expectedMessage) {
    assertThatThrownBy(() -> parse(lines.replace(';', '\n')))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  private static Scenario parse(String yaml) {
    return ScenarioLoader.parse("file", yaml.getBytes(UTF_8), 1, Map.of());
  }
}
