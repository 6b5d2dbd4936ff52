/**
 * The likelihood of a link's flow durations under a mechanism that slows or blocks flows.
 *
 * <p>An attribution tries thousands of impairments on each flow, so the loops over flows are
 * written for the compiler's vectorizer: each is short, has no branch, and uses one index for all
 * its arrays. A condition is a multiplication by a mask
 * (journal/decisions/fast-false-alarm-evaluation.md).
 */
package io.waveline.detector.attribution.model;
