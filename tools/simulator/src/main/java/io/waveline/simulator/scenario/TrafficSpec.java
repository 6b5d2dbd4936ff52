package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import java.util.List;

/** The background traffic and the hosts that send it. */
public record TrafficSpec(
    double utilization,
    double hostSkew,
    double hostSpeedSigma,
    double slowHostFraction,
    double slowHostFactor,
    double hostPauseProbability,
    double hostPauseMs,
    double burstiness,
    double driftAmplitude,
    double ackRecordFraction,
    double rackLocalFraction,
    double podLocalFraction,
    double interRegionFraction,
    double hostLatencyUs,
    double minRtoMs,
    double connectTimeoutS,
    double backgroundLossRate,
    int mssBytes,
    List<ServiceSpec> services) {
  public TrafficSpec {
    requireRange("utilization", utilization, 1e-4, 0.6);
    requireRange("host_skew", hostSkew, 0, 2.5);
    requireRange("host_speed_sigma", hostSpeedSigma, 0, 2);
    requireFraction("slow_host_fraction", slowHostFraction);
    requireRange("slow_host_factor", slowHostFactor, 1, 1000);
    requireFraction("host_pause_probability", hostPauseProbability);
    requireRange("host_pause_ms", hostPauseMs, 0, 1000);
    requireRange("burstiness", burstiness, 0, 1.5);
    requireRange("drift_amplitude", driftAmplitude, 0, 0.9);
    requireFraction("ack_record_fraction", ackRecordFraction);
    requireFraction("rack_local_fraction", rackLocalFraction);
    requireFraction("pod_local_fraction", podLocalFraction);
    requireFraction("inter_region_fraction", interRegionFraction);
    requireFraction(
        "the sum of the locality fractions",
        rackLocalFraction + podLocalFraction + interRegionFraction);
    requireRange("host_latency_us", hostLatencyUs, 1, 10_000);
    requireRange("min_rto_ms", minRtoMs, 0.1, 1000);
    requireRange("connect_timeout_s", connectTimeoutS, 1, 50);
    requireRange("background_loss_rate", backgroundLossRate, 0, 0.01);
    requireRange("mss_bytes", mssBytes, 500, 9000);
    if (services.stream().noneMatch(service -> service.share() > 0 && !service.persistent())) {
      throw new IllegalArgumentException("services needs an entry that is not persistent");
    }
  }

  /** {@code VXLAN} is TCP inside a UDP tunnel between the hosts; switches see the outer header. */
  public enum Transport {
    TCP,
    UDP,
    VXLAN
  }

  /** One application. A persistent service has long-lived paced connections, not transfers. */
  public record ServiceSpec(
      String name,
      int port,
      int classOfService,
      boolean persistent,
      double share,
      double hostFraction,
      double responseFraction,
      double medianBytes,
      double sizeSigma,
      double tailIndex,
      double maxBytes,
      double pacedFraction,
      double pacedMbps,
      double pacedSigma,
      double rateSigma,
      double thinkTimeMs,
      double reuseFraction,
      double slowFlowFraction,
      Transport transport,
      double requestIntervalS,
      double outsideFraction) {
    public ServiceSpec {
      requireRange("port", port, 1, 65_535);
      requireRange("class_of_service", classOfService, 0, 255);
      requireRange("share", share, 1e-6, 1e6);
      requireRange("host_fraction", hostFraction, 0.001, 1);
      requireFraction("response_fraction", responseFraction);
      requireRange("median_bytes", medianBytes, 100, 1e9);
      requireRange("size_sigma", sizeSigma, 0.05, 4);
      requireRange("tail_index", tailIndex, 0.5, 10);
      requireRange("max_bytes", maxBytes, medianBytes, 2e9);
      requireFraction("paced_fraction", pacedFraction);
      requireRange("paced_mbps", pacedMbps, 0.001, 10_000);
      requireRange("paced_sigma", pacedSigma, 0, 2);
      requireRange("rate_sigma", rateSigma, 0, 2);
      requireRange("think_time_ms", thinkTimeMs, 0, 10_000);
      requireFraction("reuse_fraction", reuseFraction);
      requireFraction("slow_flow_fraction", slowFlowFraction);
      requireFraction("outside_fraction", outsideFraction);
      if (requestIntervalS != 0) {
        requireRange("request_interval_s", requestIntervalS, 0.05, 3600);
        if (!persistent) {
          throw new IllegalArgumentException("request_interval_s needs persistent: true");
        }
      }
    }

    /** Returns whether the connections are idle between requests, as those of a pool are. */
    public boolean usesPool() {
      return requestIntervalS > 0;
    }
  }
}
