package io.waveline.common.testing;

import static io.waveline.common.testing.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  @ExpectedFailure(bug = "example", message = "row count")
  void acceptsTheStatedFailure() {
    assertThat(1).as("row count").isEqualTo(2);
  }

  @Test
  void rejectsAPassingTest() {
    assertThatThrownBy(() -> requireFailure("example", "row count", () -> {}))
        .hasMessageContaining("passes");
  }

  @Test
  void rejectsAnotherAssertion() {
    assertThatThrownBy(() -> requireFailure("example", "row count", () -> fail("timeout")))
        .hasMessageContaining("failed without the message 'row count'");
  }

  @Test
  void rejectsAnExceptionWithTheStatedMessage() {
    assertThatThrownBy(() -> requireFailure("example", "row", () -> Class.forName("row")))
        .isInstanceOf(ClassNotFoundException.class);
  }
}
