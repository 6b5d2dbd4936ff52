package io.waveline.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.runtime.Endpoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageConfigTest {
  @ParameterizedTest
  @CsvSource({
    "{}, true",
    "{\"copies_across_zones\":true}, true",
    "{\"copies_across_zones\":false}, false"
  })
  void copiesAcrossZonesUnlessDisabled(String json, boolean expected) {
    StorageConfig config = Json.MAPPER.readValue(json, StorageConfig.class);

    assertThat(config.toPipelineConfig(new Endpoint("node0", 1)).copyPolicy().acrossZones())
        .isEqualTo(expected);
  }
}
