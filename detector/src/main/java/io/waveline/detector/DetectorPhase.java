package io.waveline.detector;

/** How far the {@link Detector} has come in its window. */
sealed interface DetectorPhase permits DetectorRound, ConcludedWindow {}
