package io.waveline.simulator.scenario;

/** A scenario error at a JSON pointer, which {@link ScenarioLoader} maps to a line. */
final class InvalidKeyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String path;

  InvalidKeyException(String path, String cause) {
    super(cause);
    this.path = path;
  }

  String getPath() {
    return path;
  }
}
