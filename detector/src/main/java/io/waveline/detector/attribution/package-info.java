/**
 * Decides what slows the flows of a link that localization has singled out. A link fault is
 * concluded only if its posterior odds against every other cause reach one threshold.
 */
package io.waveline.detector.attribution;
