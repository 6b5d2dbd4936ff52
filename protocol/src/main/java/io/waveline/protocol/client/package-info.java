/** The HTTP client of a cluster. */
package io.waveline.protocol.client;
