/**
 * Peer groups, their throughput distributions, and the severity level of a flow within its group.
 */
package io.waveline.detector.scoring;
