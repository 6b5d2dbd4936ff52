/**
 * The simulated fabric: a {@link io.waveline.simulator.Simulation} turns a scenario into an
 * inventory, a route feed and export datagrams. It shares no code or constant with the detector.
 */
package io.waveline.simulator;
