/** Best-effort messages and requests between analyzers, over lazily opened connections. */
package io.waveline.consensus.peer;
