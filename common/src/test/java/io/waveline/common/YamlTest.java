package io.waveline.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YamlTest {
  record Listener(String hostName, int port) {
    Listener {
      if (port < 1) {
        throw new IllegalArgumentException("port must be positive, got " + port);
      }
    }
  }

  @Test
  void readsFileWithByteOrderMarkAndCrlf() {
    assertThat(parse("\ufeffhost_name: a\r\nport: 80\r\n")).isEqualTo(new Listener("a", 80));
  }

  @Test
  void namesTheFileLineAndCause() {
    assertThatThrownBy(() -> parse("host_name: a\nport: eighty\n"))
        .hasMessageStartingWith("test.yaml:2: port: expected an integer, got 'eighty'");
    assertThatThrownBy(() -> parse("host_name: a\nprot: 80\nport: 80\n\n\n"))
        .hasMessageStartingWith("test.yaml:2: prot: unknown key");
    assertThatThrownBy(() -> parse("host_name: a\nport: 0\n"))
        .hasMessageContaining("port must be positive, got 0");
    assertThatThrownBy(() -> parse("port: 1\nport: 2\n")).hasMessageStartingWith("test.yaml:2:");
  }

  record Server(List<Listener> listeners, TimeUnit unit, Boolean secure, String name) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      listeners: a | listeners: expected a list, such as [a, b]
      listeners: [a] | listeners.0: expected a mapping, such as {key: value}
      listeners: [{port: }] | listeners.0.port: expected an integer
      secure: maybe | secure: expected true or false, got 'maybe'
      name: [a] | name: expected a string
      unit: weeks | unit: expected one of [nanoseconds,
      text | expected a mapping
      '' | the document is empty
      """)
  void describesTheExpectedValueWithoutClassNames(String text, String expectedCause) {
    assertThatThrownBy(() -> Yaml.parse("test.yaml", text.getBytes(UTF_8), Server.class))
        .hasMessageStartingWith("test.yaml:1: " + expectedCause);
  }

  @Test
  void refusesAnAlias() {
    assertThatThrownBy(() -> parse("port: &site 80\nhost_name: *site"))
        .hasMessageStartingWith("test.yaml:2: host_name: aliases are not supported");
    assertThat(parse("port: 80\nhost_name: '*site'").hostName()).isEqualTo("*site");
  }

  @Test
  void readsSurrogatePairsAtEveryOffset() {
    for (String prefix : List.of("a", "ab")) {
      String name = prefix + Character.toString(0x1f6a8).repeat(9000);
      assertThat(parse("port: 80\nhost_name: " + name).hostName()).isEqualTo(name);
    }
  }

  @Test
  void namesTheLineOfANoBreakSpaceAfterAKey() {
    assertThatThrownBy(() -> parse("port:\u00A080\nhost_name: a"))
        .hasMessageContainingAll("test.yaml:1:", "no-break space");
    assertThat(parse("port: 80\nhost_name: a:\u00A0b").hostName()).isEqualTo("a:\u00A0b");
  }

  @Test
  void refusesInvalidUtf8() {
    assertThatThrownBy(() -> Yaml.parse("test.yaml", new byte[] {'#', -1}, Server.class))
        .hasMessageContaining("not valid UTF-8");
  }

  private static Listener parse(String text) {
    return Yaml.parse("test.yaml", text.getBytes(UTF_8), Listener.class);
  }
}
