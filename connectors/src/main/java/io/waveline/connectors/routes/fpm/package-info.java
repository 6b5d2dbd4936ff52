/** Receives routes from FRR's Forwarding Plane Manager, as netlink messages over TCP. */
package io.waveline.connectors.routes.fpm;
