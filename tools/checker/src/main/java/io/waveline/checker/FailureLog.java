package io.waveline.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.databind.JsonNode;

/** Reads the failures that an external injector has caused and that the checker cannot observe. */
final class FailureLog {
  private FailureLog() {}

  /** A later line replaces an earlier one of the same kind and {@code start_ms}. */
  static void readFailures(Path file, History history) throws IOException {
    String text = Files.readString(file);
    // The injector may be in the middle of its last line.
    for (JsonNode line : ApiClient.parseLines(text.substring(0, text.lastIndexOf('\n') + 1))) {
      long startMs = line.path("start_ms").asLong();
      long endMs = line.path("end_ms").asLong();
      switch (line.path("kind").asString("")) {
        case "route_feed_stall" -> {
          history.stalledRegions.put(startMs, line.path("region").asInt());
          history.routeFeedStalls.put(startMs, endMs);
        }
        case "no_majority" -> history.partitionsWithoutMajority.put(startMs, endMs);
        case "index_loss" -> history.indexLossTimesMs.add(endMs);
        default -> throw new IOException(file + " has a line of an unknown kind: " + line);
      }
    }
  }
}
