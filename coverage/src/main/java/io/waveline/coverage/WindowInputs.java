package io.waveline.coverage;

import io.waveline.window.MaintainedLinks;
import io.waveline.window.WindowContext;

/** What all exporters share in both phases of one window. */
record WindowInputs(
    WindowContext context,
    MaintainedLinks maintained,
    ClosingHeaders headers,
    RemoteRecords remoteRecords,
    FabricModel fabric) {}
