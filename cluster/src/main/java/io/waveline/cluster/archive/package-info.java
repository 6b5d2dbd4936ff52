/** Seven days of link states, topologies and routes, in blobs. No analysis depends on them. */
package io.waveline.cluster.archive;
