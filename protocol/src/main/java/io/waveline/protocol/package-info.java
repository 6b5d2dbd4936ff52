/** The frames of the acknowledged protocol, as specified in {@code docs/internals/protocol.md}. */
package io.waveline.protocol;
