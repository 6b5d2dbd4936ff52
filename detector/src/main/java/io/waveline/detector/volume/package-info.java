/** Blackholes under packet sampling, found from the records that stop arriving. */
package io.waveline.detector.volume;
