/**
 * Evidence that needs no slow flow: port counters, packet deficits and each {@code FaultSource}.
 */
package io.waveline.detector.measurement;
