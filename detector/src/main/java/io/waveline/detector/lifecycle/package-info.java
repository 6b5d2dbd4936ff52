/** Raises and supersedes alarms and advisories, given each candidate's cause and location. */
package io.waveline.detector.lifecycle;
