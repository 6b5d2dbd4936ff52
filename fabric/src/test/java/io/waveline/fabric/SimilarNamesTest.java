package io.waveline.fabric;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimilarNamesTest {
  @ParameterizedTest
  @CsvSource({
    "east, east, '', '', 0",
    "east, west, '', '', 0",
    "East, east, '', '', 1",
    "z\u00fcrich, zu\u0308rich, '', '', 1",
    "east, east, Feed, feed, 1"
  })
  void warnsOfNamesThatDifferOnlyInLetterCaseOrUnicodeForm(
      String firstRegion,
      String secondRegion,
      String firstFeed,
      String secondFeed,
      int expectedCount) {
    Topology topology =
        Topology.parse(
            """
            name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval,route_feed
            leaf,tor,%s,192.0.2.1,opaque,,,,%s
            spine,spine,%s,192.0.2.2,opaque,,,,%s
            """
                .formatted(firstRegion, firstFeed, secondRegion, secondFeed)
                .getBytes(UTF_8),
            "id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps\nup,leaf,1,spine,1,100\n"
                .getBytes(UTF_8));

    assertThat(SimilarNames.listWarnings(topology)).hasSize(expectedCount);
  }
}
