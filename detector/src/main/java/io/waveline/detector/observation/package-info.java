/** What a window shows about each link before any cause is weighed: load, capacity and coverage. */
package io.waveline.detector.observation;
