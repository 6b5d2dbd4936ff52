/**
 * The links under investigation, and what the checkpoint keeps about them. Only this package can
 * change a {@code Candidate}; the other stages read it.
 */
package io.waveline.detector.candidate;
