package io.waveline.consensus;

/** How far the cluster can rely on a node's disk. */
enum DiskState {
  /** The disk has no history: its node is a founder, is new, or was wiped. */
  BLANK,
  /** The disk is not known to lack anything that its node acknowledged. */
  INTACT,
  /** The disk lacks acknowledged state. */
  RECOVERING
}
