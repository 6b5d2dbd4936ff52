/**
 * Fits a switch's hash and member order to flows whose selected member is known. Every result
 * depends only on the samples and their order; see docs/internals/hash-learning.md.
 */
package io.waveline.fabric.hashfitting;
