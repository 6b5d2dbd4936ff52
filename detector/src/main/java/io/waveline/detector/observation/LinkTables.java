package io.waveline.detector.observation;

import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.rounds.LinkCounts;

/**
 * The state of links on the localizer, for one window. The link partitions own it, and the tables
 * have only the rows that were fetched.
 */
public record LinkTables(
    LinkCounts counts,
    LinkBaselines baselines,
    NullModel model,
    Capacities capacities,
    LinkScanResults scans) {}
