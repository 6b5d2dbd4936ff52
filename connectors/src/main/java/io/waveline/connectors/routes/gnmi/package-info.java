/** Subscribes to OpenConfig's abstract forwarding tables (AFT) over gNMI. */
package io.waveline.connectors.routes.gnmi;
