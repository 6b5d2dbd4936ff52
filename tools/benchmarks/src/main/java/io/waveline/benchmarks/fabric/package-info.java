/** Measures loading, route changes and tracing on their own, without records or analysis. */
package io.waveline.benchmarks.fabric;
