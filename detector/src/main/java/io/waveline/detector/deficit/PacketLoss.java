package io.waveline.detector.deficit;

import io.waveline.window.verdict.Evidence;
import java.util.List;

/**
 * Packets that go missing on a link between switches, through a fault or in its queue.
 *
 * @param device the switch that loses packets on several ports, or else {@code Topology.NONE}
 * @param alternativeLinks the other directed links that explain the deficits about as well, or the
 *     other lossy ports of {@code device}
 * @param evidence the log-likelihood ratio against healthy links, in nats
 * @param margin the same against the best other link
 * @param counts the compared flows since the onset, those with a deficit, and their healthy number
 * @param onsetMs a time by which the loss had begun
 * @param latestMs a time at which it had not ended; before {@code onsetMs} if it may be one burst
 * @param isOngoing whether the latest two windows by themselves favor a loss
 */
public record PacketLoss(
    int directedLink,
    int device,
    List<Integer> alternativeLinks,
    double evidence,
    double margin,
    Evidence counts,
    double lossRate,
    long onsetMs,
    long latestMs,
    boolean isOngoing) {}
