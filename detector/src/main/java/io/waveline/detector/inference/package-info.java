/** Runs the stages of a window in order: localize, accumulate, attribute, decide and report. */
package io.waveline.detector.inference;
