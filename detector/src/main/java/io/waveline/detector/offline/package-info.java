/** Runs the window step in a loop in one process. */
package io.waveline.detector.offline;
