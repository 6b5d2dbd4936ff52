/**
 * The reducers, which run the partitions of each window for the localizer. {@code
 * docs/internals/link-partitions.md} describes their rounds.
 */
package io.waveline.cluster.pipeline.reducer;
