package io.waveline.window.drain;

/** A request to drain a link. {@code timeMs} is the cluster's wall clock when it arrived. */
public record DrainRequest(String id, DrainTarget target, String reason, long timeMs) {}
