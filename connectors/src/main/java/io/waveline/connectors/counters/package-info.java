/** Polls port counters from a monitoring system, and sends them as acknowledged messages. */
package io.waveline.connectors.counters;
