/**
 * Locates packet loss from the SACK blocks in sampled headers (docs/internals/packet-sampling.md).
 */
package io.waveline.detector.sampling;
