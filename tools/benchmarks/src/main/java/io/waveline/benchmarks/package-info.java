/** Load generation and performance measurement. */
package io.waveline.benchmarks;
