/** Maps the state of links across a change of the inventory. */
package io.waveline.detector.topology;
