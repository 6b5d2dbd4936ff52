/** The time of API queries over a long history. */
package io.waveline.benchmarks.history;
