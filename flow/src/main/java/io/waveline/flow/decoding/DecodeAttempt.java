package io.waveline.flow.decoding;

/** A datagram that waits for templates is decoded several times. Only the first changes state. */
enum DecodeAttempt {
  FIRST,
  RETRY,
  /** Data that this attempt does not decode is lost. */
  LAST
}
