/**
 * The passes over all links that find which of them could raise an alarm, and at which loss. They
 * run in the link partitions, pod by pod; {@link io.waveline.detector.diagnostics.LinkDiagnostics}
 * is their side on the localizer.
 */
package io.waveline.detector.diagnostics;
