package io.waveline.connectors.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Yaml;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoutesConfigTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {cluster: c}                                | exactly one of the keys fpm and gnmi
          {fpm: {}}                                   | listen is missing
          {gnmi: {}, timeout_s: 1}                    | expected 2 to 20
          {gnmi: {}, prefixes: [10.0.0.1/8]}          | host bits
          {gnmi: {}, addresses: {leaf: leaf.test}}    | addresses:
          {gnmi: {}, route_feeds: [null]}             | route_feeds has an entry without a value
          {gnmi: {username: monitor}}                 | password_file
          {gnmi: {plaintext: true, ca_file: ca.pem}}  | plaintext excludes
          {gnmi: {encoding: xml}}                     | proto, json_ietf, json
          {gnmi: {endpoint: "{switch}"}}              | port
          """)
  void namesTheCauseOfAnInvalidFile(String content, String expectedCause) {
    assertThatThrownBy(() -> Yaml.parse("routes.yaml", content.getBytes(UTF_8), RoutesConfig.class))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("routes.yaml", expectedCause);
  }
}
