/**
 * The sending side of the acknowledged protocol. {@link io.waveline.protocol.sender.Sender} runs on
 * an injected event loop; {@link io.waveline.protocol.sender.BlockingSender} feeds one from a
 * thread.
 */
package io.waveline.protocol.sender;
