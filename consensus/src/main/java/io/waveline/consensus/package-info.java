/**
 * The control log: one MicroRaft group in which every analyzer votes, with its durable store,
 * election scheduling, membership and the fencing of empty and old disks.
 */
package io.waveline.consensus;
