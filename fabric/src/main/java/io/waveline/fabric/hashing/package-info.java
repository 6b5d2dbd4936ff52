/** The learned hashes of opaque switches: what they predict, and their encoding. */
package io.waveline.fabric.hashing;
