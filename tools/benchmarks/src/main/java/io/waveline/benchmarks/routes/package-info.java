/** Measures a route connector with simulated switches. */
package io.waveline.benchmarks.routes;
