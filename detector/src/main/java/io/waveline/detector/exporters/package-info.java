/**
 * Learns from each switch's own records how it exports. The results reach the workers as {@link
 * io.waveline.detector.rounds.ExporterCorrection}s for later windows.
 */
package io.waveline.detector.exporters;
