package io.waveline.simulator.traffic;

import io.waveline.common.IpAddress;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.TrafficSpec.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One transfer, or one slice of a persistent connection. All its random draws are made when it is
 * created, so it can be run again without a fault to see what the fault did to it. Reused.
 */
public final class Flow {

  /** How the server answers the client's first packet. */
  public enum Reply {
    ACCEPT,
    RESET,
    NONE,
    /** A SYN-ACK that the client never acknowledges. */
    SYN_COOKIE
  }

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

  /** Precedes {@link #startUs} in the later slices of a persistent connection. */
  public long connectionStartUs;

  /** Whether an incast added the flow to the usual traffic. */
  public boolean isIncast;

  /** Whether the server sends the data. */
  boolean isResponse;

  Transport transport = Transport.TCP;
  Reply reply = Reply.ACCEPT;

  /** The server drops the packets that arrive before this time. */
  long unansweredUntilUs;

  /**
   * The client's address if it is behind its host, as behind a gateway, and not in the inventory.
   */
  @Nullable IpAddress outsideClient;

  /** Whether this is one request on a pooled connection. */
  boolean isPooled;

  /** Whether the server resets the connection at the deadline. */
  boolean isResetAtDeadline;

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

  /** The part of the segments that is retransmitted although it arrives. */
  double spuriousRetransmissionRate;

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

  /** For a {@link PacketSampler}: the packets before the next sample, and the seed of its draws. */
  long skipCount;

  long samplingSeed;

  /** The bytes that a persistent connection sent before this slice. */
  long sequenceOffset;

  /** Points {@code route} in the direction of the data, or of the ACKs, and returns it. */
  public Route orientRoute(Route route, boolean isData) {

    route.protocol = transport == Transport.TCP ? Route.TCP : Route.UDP;
    boolean isFromClient = isData != isResponse;
    route.outsideSource = isFromClient ? outsideClient : null;
    route.outsideDestination = isFromClient ? null : outsideClient;
    int fromPort = isData ? sourcePort : destinationPort;
    int toPort = isData ? destinationPort : sourcePort;
    if (transport == Transport.VXLAN) {
      fromPort = Route.deriveTunnelPort(id, fromPort);
      toPort = Route.VXLAN_PORT;
    }
    return route.setEndpoints(
        isData ? source : destination, isData ? destination : source, fromPort, toPort);
  }

  int getServer() {
    return isResponse ? source : destination;
  }

  int getClient() {
    return isResponse ? destination : source;
  }
}
