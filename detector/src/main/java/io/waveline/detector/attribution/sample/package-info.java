/** The recent flows and load of a suspected link: the state from which every cause is computed. */
package io.waveline.detector.attribution.sample;
