package io.waveline.simulator.traffic;

/**
 * A link whose flows an event that is not a fault affects, and when.
 *
 * @param eventIndex the event's index in the scenario
 */
public record Footprint(int eventIndex, int link, Interval interval) {}
