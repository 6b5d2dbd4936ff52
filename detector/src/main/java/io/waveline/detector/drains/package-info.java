/** Measures in a window what the assessment and the states of drains need. */
package io.waveline.detector.drains;
