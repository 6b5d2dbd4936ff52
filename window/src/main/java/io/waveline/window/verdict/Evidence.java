package io.waveline.window.verdict;

/** The counts behind an alarm event. They may reach back before the event's window. */
public record Evidence(long flows, long outlierFlows, double expectedOutlierFlows) {}
