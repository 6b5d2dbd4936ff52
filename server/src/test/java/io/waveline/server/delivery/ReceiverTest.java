package io.waveline.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiverTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      4 | 4
      86400 | 300
      Fri, 08 Jan 2027 04:00:20 GMT | 20
      Fri, 08 Jan 2027 03:00:00 GMT | 0
      soon | 0
      """)
  void parsesRetryAfter(String value, long expectedSeconds) {
    assertThat(Receiver.parseRetryAfter(value, Instant.parse("2027-01-08T04:00:00Z")))
        .hasSeconds(expectedSeconds);
  }

  @Test
  void readsAnAuthorizationFileWithAByteOrderMark(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("authorization"), "\uFEFFBearer x\r\n");

    assertThat(Receiver.readAuthorization(file)).isEqualTo("Bearer x");
  }

  @ParameterizedTest
  @CsvSource({"Bearer x, UTF-16", "Bearer x, UTF-16LE", "'', UTF-8"})
  void namesAnUnusableAuthorizationFile(String text, Charset charset, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("authorization"), text, charset);

    assertThatThrownBy(() -> Receiver.readAuthorization(file))
        .hasMessageContainingAll(file.toString(), "expected one line in UTF-8");
  }
}
