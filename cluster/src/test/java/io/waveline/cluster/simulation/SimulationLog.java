package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.FailingSteps;
import java.util.function.Consumer;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * The tests' logging backend. It passes messages to the run on the current thread, and fails the
 * test on an exception that MicroRaft or the executor of steps would only log.
 */
public final class SimulationLog implements SLF4JServiceProvider {
  static final ThreadLocal<Consumer<String>> SINK = new ThreadLocal<>();

  private final IMarkerFactory markerFactory = new BasicMarkerFactory();

  @Override
  public ILoggerFactory getLoggerFactory() {
    return SinkLogger::new;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return markerFactory;
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class SinkLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    private final boolean isLibrary;

    SinkLogger(String name) {
      this.name = name;
      this.isLibrary = !name.startsWith("io.waveline");
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      // CommitProposals reads the debug messages of WindowCommit.
      return name.endsWith(".WindowCommit") && isInfoEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
      return !isLibrary && SINK.get() != null;
    }

    @Override
    public boolean isWarnEnabled() {
      return isInfoEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable failure) {
      String message = MessageFormatter.basicArrayFormat(pattern, arguments);
      boolean isSwallowed = name.startsWith("io.microraft") || name.endsWith(".StepExecutor");
      if (isSwallowed && failure != null && !(failure instanceof FailingSteps.InjectedFailure)) {
        throw new AssertionError(message, failure);
      }
      if (SINK.get() != null) {
        SINK.get().accept(level + " " + message);
      }
    }
  }
}
