/** The messages that describe stored checkpoints. */
package io.waveline.cluster.checkpoint;
