package io.waveline.analysis.detection.baseline;

import io.waveline.analysis.detection.rounds.LinkCounts;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A window that the baselines are about to learn, and what inference has concluded about its links.
 *
 * @param frozenLinks those that do not learn the window
 * @param changedLinks those that certainly have more slow flows than their baseline
 * @param acceptedLinks those whose change has just outlasted the time for its attribution
 * @param offsetFalls by accepted link: the fall of its host's offsets that accounts for the change
 * @param isImpairedLink tests whether a link has an open alarm or advisory that freezes it
 * @param hasLearnedAdvisory tests whether a link learns although it has an open advisory
 * @param isBusyLink tests whether a link's load can slow flows without being taken for congestion
 * @param listCrossedLinks gives the links that the slow flows of a candidate cross
 */
public record LearnedWindow(
    LinkCounts counts,
    NullModel model,
    LinkBaselines baselines,
    HostOffsets hosts,
    BitSet frozenLinks,
    BitSet changedLinks,
    BitSet acceptedLinks,
    Map<Integer, HostOffsets.Pair> offsetFalls,
    IntPredicate isImpairedLink,
    IntPredicate hasLearnedAdvisory,
    IntPredicate isBusyLink,
    IntFunction<IntStream> listCrossedLinks) {}
