/**
 * The detector's entry points: two rounds of queries from the localizer to the workers, as
 * described in docs/internals/algorithm.md.
 */
package io.waveline.detector;
