/** Measures how a window's work is divided between the localizer and the partitions. */
package io.waveline.benchmarks.step;
