/** Immutable, content-named segments: storage on three nodes, retention and repair. */
package io.waveline.storage.segment;
