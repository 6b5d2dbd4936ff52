/**
 * The link partitions, and the messages that they exchange with the localizer. A {@link
 * io.waveline.detector.links.LinkPartition} owns the counts and the learned state of its links and
 * runs every pass over all of them. The localizer holds only the rows that it has requested, in
 * {@link io.waveline.detector.links.FetchedLinks}.
 */
package io.waveline.detector.links;
