package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** The parameters of an event. Event types that share a record differ only in their defaults. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(
      value = Effect.Fault.class,
      names = {
        "loss",
        "reduced_rate",
        "latency",
        "blackhole",
        "flapping",
        "switch_failure",
        "line_card_failure",
        "forwarding_table_failure"
      }),
  @JsonSubTypes.Type(
      value = Effect.Incast.class,
      names = {"incast", "burst_incast", "rack_incast"}),
  @JsonSubTypes.Type(value = Effect.Elephants.class, name = "elephants"),
  @JsonSubTypes.Type(value = Effect.SlowService.class, name = "slow_service"),
  @JsonSubTypes.Type(value = Effect.Surge.class, name = "surge"),
  @JsonSubTypes.Type(value = Effect.Drain.class, name = "drain"),
  @JsonSubTypes.Type(value = Effect.RouteChurn.class, name = "route_churn"),
  @JsonSubTypes.Type(value = Effect.MissedRouteUpdate.class, name = "missed_route_update"),
  @JsonSubTypes.Type(value = Effect.WrongSeed.class, name = "wrong_seed"),
  @JsonSubTypes.Type(
      value = Effect.ExportLoss.class,
      names = {"datagram_loss", "silent_exporters"})
})
public sealed interface Effect {
  /** An effect whose class operations.yaml names; see {@link OperationCatalog}. */
  non-sealed interface Extension extends Effect {}

  /** {@code UP} is away from the hosts. */
  enum Direction {
    UP,
    DOWN,
    BOTH
  }

  /** The part of the fabric around the target link. */
  enum Scope {
    HOST,
    RACK,
    POD,
    REGION,
    FABRIC
  }

  /**
   * A link fault, or the same fault on every link of the switch at the target's upper end.
   *
   * @param affectedFlows if positive, replaces {@code flowFraction} with the fraction that covers
   *     about this many exported flows a minute
   * @param byDestination whether {@code flowFraction} selects the hosts to which packets go, as a
   *     damaged forwarding table does, and not a hash of the flows
   * @param portFraction the share of the switch's ports that fail together, as on one line card
   */
  record Fault(
      Direction direction,
      double lossRate,
      double rateFactor,
      double addedLatencyMs,
      double flowFraction,
      double affectedFlows,
      double periodS,
      double dutyCycle,
      boolean byDestination,
      boolean wholeSwitch,
      double portFraction)
      implements Effect {
    public Fault {
      requireFraction("loss_rate", lossRate);
      requireRange("rate_factor", rateFactor, 1e-5, 1);
      requireRange("added_latency_ms", addedLatencyMs, 0, 10_000);
      requireFraction("flow_fraction", flowFraction);
      requireRange("affected_flows", affectedFlows, 0, 1e9);
      requireRange("period_s", periodS, 0.01, 1e6);
      requireRange("duty_cycle", dutyCycle, 0.001, 1);
      requireRange("port_fraction", portFraction, 0.001, 1);
    }
  }

  record Incast(
      int senders,
      double blockBytes,
      boolean wholeRack,
      double periodS,
      double dutyCycle,
      double lossRate,
      @Nullable String service)
      implements Effect {
    public Incast {
      requireRange("senders", senders, 2, 100_000);
      requireRange("block_bytes", blockBytes, 1e4, 1e9);
      requireRange("period_s", periodS, 0.01, 1e6);
      requireRange("duty_cycle", dutyCycle, 0.001, 1);
      requireRange("loss_rate", lossRate, 0, 0.2);
    }
  }

  /**
   * Long flows that fill one direction of a link.
   *
   * @param flows the number of flows before sampling, or 0 to have {@code sampledFlows} exported
   * @param queueDelayMs the delay of the full queue, in place of the one from {@code buffer_bytes}
   */
  record Elephants(
      Direction direction,
      int sampledFlows,
      int flows,
      double lossRate,
      @Nullable Double queueDelayMs,
      @Nullable String service)
      implements Effect {
    public Elephants {
      requireRange("sampled_flows", sampledFlows, 1, 1000);
      requireRange("flows", flows, 0, 10_000);
      if (queueDelayMs != null) {
        requireRange("queue_delay_ms", queueDelayMs, 0, 10_000);
      }
      requireRange("loss_rate", lossRate, 0, 0.2);
    }
  }

  record SlowService(Scope scope, double factor, @Nullable String service) implements Effect {
    public SlowService {
      requireRange("factor", factor, 1, 10_000);
    }
  }

  record Surge(double factor, double loadFactor, double slowdown) implements Effect {
    public Surge {
      requireRange("factor", factor, 1, 100);
      requireRange("load_factor", loadFactor, 1.01, 10);
      requireRange("slowdown", slowdown, 1, 100);
    }
  }

  record Drain() implements Effect {}

  record RouteChurn(Scope scope, double changesPerMinute) implements Effect {
    public RouteChurn {
      requireRange("changes_per_minute", changesPerMinute, 0, 10_000);
    }
  }

  record MissedRouteUpdate() implements Effect {}

  /** The inventory misstates, for the whole run, the seed of the target's and other switches. */
  record WrongSeed(double switchFraction) implements Effect {
    public WrongSeed {
      requireFraction("switch_fraction", switchFraction);
    }
  }

  record ExportLoss(Scope scope, double exporterFraction, double lossRate, boolean reboot)
      implements Effect {
    public ExportLoss {
      requireFraction("exporter_fraction", exporterFraction);
      requireFraction("loss_rate", lossRate);
    }
  }
}
