package io.waveline.simulator.traffic;

import io.waveline.simulator.network.Route;

/**
 * One TCP transfer, or one slice of a persistent connection. All its random draws are made when it
 * is created, so it can be run again without a fault to see what the fault did to it. Reused.
 */
public final class Flow {
  /** Identifies the flow within a run; the slices of a persistent connection share it. */
  public long id;

  /** The host that sends the data. */
  public int source;

  public int destination;
  public int sourcePort;
  public int destinationPort;
  public int service;

  /** Whether the exported direction is that of the ACKs. */
  public boolean isAckOnly;

  public boolean isPersistent;
  public long startUs;

  /** Whether an incast added the flow to the usual traffic. */
  public boolean isIncast;

  int sourceRack;
  int destinationRack;
  boolean isNewConnection;

  /** When the application gives up, or the slice ends. */
  long deadlineUs;

  double bytes;
  double rate;
  double rateNoise;
  double roundTripUs;

  /** The least duration that the application's own pace allows. */
  double applicationUs;

  /** Time spent waiting for an application, in addition to the transfer. */
  double waitUs;

  boolean isServiceSlow;

  /** Whether the flow waits for a pause of its destination to end. */
  boolean isPaused;

  double timeoutDraw;
  double admissionDraw;

  /** A cause whose conditions do not apply, because they describe this flow's effect on others. */
  int exemptCause;

  final Progress progress = new Progress();
  long sliceStartUs;
  double sliceStartFraction;

  /** Under packet sampling, the progress at which the next sampled packet is sent. */
  double nextSampleFraction;

  /** The bytes that a persistent connection sent before this slice. */
  long sequenceOffset;

  /** Points {@code route} in the direction of the data, or of the ACKs, and returns it. */
  public Route orientRoute(Route route, boolean isData) {
    return route.setEndpoints(
        isData ? source : destination,
        isData ? destination : source,
        isData ? sourcePort : destinationPort,
        isData ? destinationPort : sourcePort);
  }
}
