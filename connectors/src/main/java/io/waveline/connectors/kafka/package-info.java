/** Forwards the raw datagrams of a Kafka topic through the acknowledged protocol. */
package io.waveline.connectors.kafka;
