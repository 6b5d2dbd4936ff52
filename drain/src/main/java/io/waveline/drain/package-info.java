/**
 * Decides whether the fabric can spare a link. {@link io.waveline.drain.DrainAssessor} reads the
 * routes, {@link io.waveline.drain.FabricLoads} and {@link io.waveline.drain.LinkStates}.
 */
package io.waveline.drain;
