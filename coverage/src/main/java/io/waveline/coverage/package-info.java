/**
 * Determines how many records the exporters emitted in a window. Sequence numbers measure the loss
 * up to each stream's next message, for which the window waits until its horizon. Only the time
 * that no number covers is forecast, from the exporter's history, its peers and the other racks'
 * records. See journal/decisions/coverage-horizon.md.
 */
package io.waveline.coverage;
