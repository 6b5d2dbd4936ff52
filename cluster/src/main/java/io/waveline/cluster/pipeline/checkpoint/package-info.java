/**
 * Stores and loads the state between two windows: one blob for the localizer, and one for the
 * partitions of each reducer. All classes are used on the event loop, and offload their own work.
 */
package io.waveline.cluster.pipeline.checkpoint;
