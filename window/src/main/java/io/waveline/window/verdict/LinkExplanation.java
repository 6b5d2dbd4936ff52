package io.waveline.window.verdict;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The evidence about one link and what the detector concludes from it.
 *
 * @param reason one sentence on why the link has this status
 * @param score the log-likelihood ratio of a fault, in nats, after stronger causes are explained
 * @param direction the impaired direction as "source -> target", or "both"
 * @param drainReason one sentence that justifies {@code safeToDrain}
 * @param coverage the share of the records of nearby exporters that was counted
 * @param history the latest windows, oldest first
 * @param alternatives the competing causes that were tested
 */
public record LinkExplanation(
    String link,
    Status status,
    String reason,
    double score,
    String direction,
    Evidence evidence,
    @Nullable Boolean safeToDrain,
    @Nullable String drainReason,
    double utilization,
    double coverage,
    List<WindowCounts> history,
    List<SampleFlow> sampleFlows,
    List<Alternative> alternatives) {

  /** Creates an explanation to which the drain advice is added later. */
  public LinkExplanation(
      String link,
      Status status,
      String reason,
      double score,
      String direction,
      Evidence evidence,
      double utilization,
      double coverage,
      List<WindowCounts> history,
      List<SampleFlow> sampleFlows,
      List<Alternative> alternatives) {
    this(
        link,
        status,
        reason,
        score,
        direction,
        evidence,
        null,
        null,
        utilization,
        coverage,
        history,
        sampleFlows,
        alternatives);
  }

  public LinkExplanation withDrainSafety(boolean isSafe, String newDrainReason) {
    return new LinkExplanation(
        link,
        status,
        reason,
        score,
        direction,
        evidence,
        isSafe,
        newDrainReason,
        utilization,
        coverage,
        history,
        sampleFlows,
        alternatives);
  }

  /** The detector's conclusion about a link. */
  public enum Status {
    @JsonProperty("alarm")
    ALARM,
    @JsonProperty("suspect")
    SUSPECT,
    @JsonProperty("congested")
    CONGESTED,
    @JsonProperty("explained")
    EXPLAINED,
    @JsonProperty("watched")
    WATCHED
  }

  /**
   * One window's records on the link, and the outliers among them in the slowest 1% of their peers.
   */
  public record WindowCounts(
      long startMs, long flows, long outlierFlows, double expectedOutlierFlows) {}

  /**
   * A slow flow of this window.
   *
   * @param severity 1 (mild) to 6 (extreme), or 7 for a connection that was never established
   * @param path the links of the data path that are known for certain
   */
  public record SampleFlow(
      String source,
      String destination,
      int sourcePort,
      int destinationPort,
      long octets,
      double durationMs,
      int severity,
      List<String> path,
      List<String> ackPath) {}

  /**
   * A competing cause.
   *
   * @param rejected whether the link explains the slow flows better
   * @param detail the figures behind that decision, as a sentence
   */
  public record Alternative(String cause, boolean rejected, String detail) {}
}
