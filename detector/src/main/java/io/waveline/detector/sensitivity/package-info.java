/** Estimates the smallest loss that the detector would name on each link. */
package io.waveline.detector.sensitivity;
