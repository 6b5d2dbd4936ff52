/**
 * The queries and integer summaries of the two rounds. Every merge is associative and commutative,
 * and every encoding is canonical.
 */
package io.waveline.detector.rounds;
