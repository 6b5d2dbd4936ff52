/** Immutable, content-addressed data that every analyzer stores and the control log refers to. */
package io.waveline.storage.blob;
