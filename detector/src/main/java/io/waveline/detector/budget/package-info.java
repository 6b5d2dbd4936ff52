/**
 * The limits on the work of each stage in one window. They count operations and never time, so that
 * every node computes the same verdict.
 */
package io.waveline.detector.budget;
