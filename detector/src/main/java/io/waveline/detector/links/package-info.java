/** The partitions that own the state of links. */
package io.waveline.detector.links;
