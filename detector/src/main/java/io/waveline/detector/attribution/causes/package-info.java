/** The causes that a link fault is compared with, one class each. */
package io.waveline.detector.attribution.causes;
