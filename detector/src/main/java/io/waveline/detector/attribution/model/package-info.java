/** The likelihood of a link's flow durations under a mechanism that slows or blocks flows. */
package io.waveline.detector.attribution.model;
