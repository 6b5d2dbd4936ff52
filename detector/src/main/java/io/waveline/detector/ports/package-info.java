/** The state of switch ports, from the sFlow counter samples of the switches that send them. */
package io.waveline.detector.ports;
