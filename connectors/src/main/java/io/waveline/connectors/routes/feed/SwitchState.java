package io.waveline.connectors.routes.feed;

/** What the connector knows about a switch. Its routes are unknown in every state but the first. */
public enum SwitchState {
  KNOWN,
  /** It is connected, and its table may be incomplete. */
  SYNCHRONIZING,
  /** It is connected, and its latest message is older than the timeout. */
  SILENT,
  DISCONNECTED
}
