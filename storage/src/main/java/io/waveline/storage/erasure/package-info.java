/** The erasure code of checkpoints and segments, and the reassembly of their fragments. */
package io.waveline.storage.erasure;
