/**
 * Learns and verifies the hashes of opaque switches from the interfaces that records report. In the
 * count round, workers count how each group's model predicts its labels. In the evidence round,
 * they return the labels that the localizer requests for fits. See docs/internals/hash-learning.md.
 */
package io.waveline.detector.hashing;
