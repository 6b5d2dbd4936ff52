package io.waveline.window.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkSetTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "0.01, 10000", "0.05, 42000", "1, 10"})
  void roundTripsThroughShortJson(double density, int maxLength) {
    Random random = new Random(1);
    BitSet links = new BitSet();
    IntStream.range(0, 310_000).filter(_ -> random.nextDouble() < density).forEach(links::set);

    String json = Json.MAPPER.writeValueAsString(LinkSet.encodeLinks(links));

    assertThat(json.length()).isLessThanOrEqualTo(maxLength);
    assertThat(Json.MAPPER.readValue(json, LinkSet.class).decodeLinks()).isEqualTo(links);
  }
}
