package io.waveline.detector.sampling;

import io.waveline.window.verdict.Evidence;
import java.util.List;

/**
 * Lasting loss that the SACK blocks of sampled ACKs show. Evidence is in nats.
 *
 * @param alternativeLinks the other directed links that the flows do not tell from {@code
 *     directedLink}
 * @param margin the evidence against the best other link
 * @param evidence against a healthy link, of which at most half comes from one window, which may be
 *     one burst
 * @param lowLoadEvidence the same for the windows since the link last may have been full; 0 if a
 *     link in series may cause all of the loss
 * @param onsetMs the end of the first window with the loss
 * @param lowLoadStartMs the start of the windows of {@code lowLoadEvidence}, or the onset if that
 *     is later
 * @param sackShare the share of the ACKs to which the loss adds a SACK block
 * @param ecnShare the share of the lossy flows that also report congestion marks
 * @param counts of the flows with a sampled ACK and the lossy ones
 * @param isOngoing false if the latest windows lack the lossy flows
 */
public record SampledLoss(
    int directedLink,
    List<Integer> alternativeLinks,
    double margin,
    double evidence,
    double lowLoadEvidence,
    long onsetMs,
    long lowLoadStartMs,
    double sackShare,
    double ecnShare,
    Evidence counts,
    boolean isOngoing) {
  /**
   * Returns the least loss rate p that gives {@link #sackShare}. A loss marks the ACKs of one
   * window of at most 1.22 / sqrt(p) packets, and otherwise every second packet is acknowledged.
   */
  public double computeMinLossRate() {
    double root = Math.min(1, sackShare) / (2 * 1.22);
    return root * root;
  }
}
