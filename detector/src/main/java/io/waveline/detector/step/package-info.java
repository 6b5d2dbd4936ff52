/**
 * The deterministic step of one window, as rounds of scatter and gather on opaque bytes: the {@link
 * io.waveline.detector.step.InProcessStep} issues a query, every {@link
 * io.waveline.detector.step.WindowWorker} answers it, and {@link
 * io.waveline.detector.step.Summaries} merges the answers. The result does not depend on how
 * exporters are divided among workers, on message order or on merge order.
 */
package io.waveline.detector.step;
