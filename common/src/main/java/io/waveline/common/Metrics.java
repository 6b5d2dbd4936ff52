package io.waveline.common;

/** Takes the samples of one scrape. {@code labels} alternate between names and values. */
public interface Metrics {
  void addGauge(String name, String help, double value, String... labels);

  default void addGauge(String name, String help, long value, String... labels) {
    addGauge(name, help, (double) value, labels);
  }

  default void addGauge(String name, String help, boolean value) {
    addGauge(name, help, value ? 1 : 0);
  }

  /** The exposition appends {@code _total} to {@code name}. */
  void addCounter(String name, String help, double value, String... labels);

  default void addCounter(String name, String help, long value, String... labels) {
    addCounter(name, help, (double) value, labels);
  }
}
