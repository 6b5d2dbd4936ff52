/**
 * Receives UDP export and forwards it through the acknowledged protocol. Three threads form a
 * pipeline: {@code UdpReceiver} copies datagrams, {@code Intake} decodes them into the {@code
 * Spool}, and the forwarder feeds the spool to a sender. A fourth syncs and deletes files.
 */
package io.waveline.relay;
