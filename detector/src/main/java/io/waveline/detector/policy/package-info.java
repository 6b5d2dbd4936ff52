/**
 * Decides whether a link fault that has won the attribution is certain enough for an alarm. The
 * decision depends only on its arguments, so recorded evidence can be replayed with another policy.
 */
package io.waveline.detector.policy;
