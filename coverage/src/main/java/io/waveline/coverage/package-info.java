/**
 * Estimates how many records the exporters emitted in a window, from sequence gaps and from the
 * silence of exporters that are usually active.
 */
package io.waveline.coverage;
