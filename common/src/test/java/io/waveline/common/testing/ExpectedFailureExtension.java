package io.waveline.common.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;

/** Inverts the result of a test that has {@link ExpectedFailure}. */
public final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    var expected = invocationContext.getExecutable().getAnnotation(ExpectedFailure.class);
    requireFailure(expected.bug(), expected.message(), invocation::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void requireFailure(String bug, String message, Executable test) throws Throwable {
    if (message.isBlank()) {
      throw new IllegalArgumentException("the expected failure " + bug + " has a blank message");
    }
    try {
      test.execute();
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains(message)) {
        return;
      }
      throw new AssertionError(
          "the test of %s failed without the message '%s'".formatted(bug, message), failure);
    }
    throw new AssertionError(
        "the test of %s passes: remove @ExpectedFailure and the known issue".formatted(bug));
  }
}
