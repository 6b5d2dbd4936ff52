/** Streams the forwarding tables of switches to a cluster. See docs/internals/route-feed.md. */
package io.waveline.connectors.routes;
