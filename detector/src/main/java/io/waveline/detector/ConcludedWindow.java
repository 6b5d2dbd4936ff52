package io.waveline.detector;

import io.waveline.detector.links.LearnCommand;

/** The outcome of the last round, and what the link partitions will learn from it. */
record ConcludedWindow(Detection detection, LearnCommand command) implements DetectorPhase {}
