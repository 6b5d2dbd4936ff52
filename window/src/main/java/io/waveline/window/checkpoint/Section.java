package io.waveline.window.checkpoint;

/**
 * One component's part of a {@link Checkpoint}. A component that changes its encoding raises the
 * version, and either also reads the earlier one or relearns its state.
 */
public record Section(String name, int version) {}
