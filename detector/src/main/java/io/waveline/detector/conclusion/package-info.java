/** The immutable result of attribution, from slow flows or from another {@code FaultSource}. */
package io.waveline.detector.conclusion;
