/** Sends recorded or simulated traffic to a cluster with its original timestamps. */
package io.waveline.relay.replay;
