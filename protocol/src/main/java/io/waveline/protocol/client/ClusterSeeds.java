package io.waveline.protocol.client;

import io.waveline.runtime.Endpoint;
import java.util.List;

/** A cluster's name, and ingest endpoints of its nodes. */
public record ClusterSeeds(String clusterId, List<Endpoint> endpoints) {}
