/** Turns what a source knows about each switch into snapshots, changes and watermarks. */
package io.waveline.connectors.routes.feed;
