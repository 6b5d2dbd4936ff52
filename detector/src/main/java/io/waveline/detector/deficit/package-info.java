/**
 * Packet deficits: the same flow has fewer packets at a later switch. Workers sample the same flows
 * at every switch, and the localizer pairs their records and finds the links that lose packets.
 */
package io.waveline.detector.deficit;
