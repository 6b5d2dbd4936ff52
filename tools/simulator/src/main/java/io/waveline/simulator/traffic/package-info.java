/**
 * Flows: who sends what, how TCP responds to the state of a path, and the link loads that result.
 * Rates are in bytes per microsecond and times in microseconds since the epoch.
 */
package io.waveline.simulator.traffic;
