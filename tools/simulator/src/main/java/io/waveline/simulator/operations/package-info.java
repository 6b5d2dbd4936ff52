/** Everyday events that are not link faults, each built from the primitives of a {@code Site}. */
package io.waveline.simulator.operations;
