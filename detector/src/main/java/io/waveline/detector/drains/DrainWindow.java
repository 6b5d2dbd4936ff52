package io.waveline.detector.drains;

import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CounterMap;
import java.util.BitSet;

/**
 * A window after its inference, as drains read it.
 *
 * @param upLinks the links whose port counters of this window show a working port
 */
public record DrainWindow(
    Observation observation,
    CounterMap statistics,
    Lifecycle lifecycle,
    Watchlist watchlist,
    BitSet upLinks,
    LoadReplies loadReplies) {}
