package io.waveline.cli;

import java.util.function.DoubleConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;

/** A progress bar that any thread gives the fraction that is done. Silent unless on a terminal. */
public final class ProgressDisplay implements DoubleConsumer, AutoCloseable {
  private static final int STEP_COUNT = 1000;

  private final ProgressBar bar;

  public ProgressDisplay(String taskName) {
    ProgressBarBuilder builder =
        new ProgressBarBuilder()
            .setTaskName(taskName)
            .setInitialMax(STEP_COUNT)
            .clearDisplayOnFinish();
    if (!StatusLine.isOnTerminal()) {
      builder.setConsumer(new DelegatingProgressBarConsumer(_ -> {}, 80));
    }
    bar = builder.build();
  }

  @Override
  public void accept(double fraction) {
    bar.stepTo(Math.round(STEP_COUNT * Math.min(1, fraction)));
  }

  @Override
  public void close() {
    bar.close();
  }
}
