# A second set of kinds that were chosen without knowledge of the detector. The format and the rules
# are those of held-out-operations.yaml, and every weekly_count is an estimate.
kinds:
  # An ARP burst exceeds the control-plane policer: 0.1% of the rack switches a day.
  neighbor_resolution_failure:
    weekly_count: 170
    ambiguous: true
    effect: operations.NeighborResolutionFailure
    parameters:
      duration_s: {log_uniform: [10, 400]}
      hosts: {log_integer: [1, 12]}
      outage_s: {log_uniform: [1, 15]}
      reachable_s: {uniform: [15, 60]}
  # One in fifty of the 1,000 weekly bursts of route changes exhausts a switch's ECMP groups.
  ecmp_table_overflow:
    weekly_count: 20
    effect: operations.EcmpTableOverflow
    parameters:
      duration_s: {log_uniform: [20, 600]}
      target: {tier: {choice: [rack, rack, spine]}}
      reported: {choice: [false, false, true]}
  # One in five of the 250 weekly switch drains ends before the forwarding table is complete.
  premature_advertisement:
    weekly_count: 50
    effect: operations.PrematureAdvertisement
    parameters:
      duration_s: {log_uniform: [30, 120]}
      target: {tier: {choice: [rack, rack, spine]}}
      programming_s: {log_uniform: [0.5, 45]}
  # One in ten of the 15,000 weekly sustained incasts leaves the other ports too little buffer.
  shared_buffer_exhaustion:
    weekly_count: 1500
    effect: operations.SharedBufferExhaustion
    parameters:
      duration_s: {log_uniform: [2, 200]}
      senders: {log_integer: [30, 1000]}
      block_bytes: {log_uniform: [1.0e+5, 5.0e+7]}
      loss_rate: {log_uniform: [0.005, 0.1]}
      other_loss_rate: {log_uniform: [1.0e-5, 5.0e-3]}
  # A wrong QoS template reaches five switches a day before it is rolled back.
  ecn_misconfiguration:
    weekly_count: 35
    effect: operations.EcnMisconfiguration
    parameters:
      duration_s: {log_uniform: [120, 900]}
      target: {tier: {choice: [host, host, host, rack, spine]}}
      class_of_service: {choice: [0, 32, 40]}
      flow_mbps: {log_uniform: [100, 5000]}
  # Planned fiber work or traffic engineering: once a week for each of three pairs of regions.
  wan_reroute:
    weekly_count: 3
    effect: operations.WanReroute
    parameters:
      duration_s: {log_uniform: [120, 1800]}
      target: {tier: inter_region}
      delay_ms: {log_uniform: [0.5, 25]}
  # A virtual switch rebalances its queues, or a driver setting is wrong: 0.05% of the hosts a day.
  packet_reordering:
    weekly_count: 700
    effect: operations.PacketReordering
    parameters:
      duration_s: {log_uniform: [10, 600]}
      retransmission_rate: {log_uniform: [2.0e-4, 0.03]}
  # A table walk, a support dump or route computation: 0.2% of the rack switches a day.
  timestamp_batching:
    weekly_count: 350
    effect: operations.TimestampBatching
    parameters:
      duration_s: {log_uniform: [5, 300]}
      period_ms: {log_uniform: [4, 500]}
  # A memory-bound job shares a host with network services: 0.2% of the hosts a day.
  memory_bandwidth_contention:
    weekly_count: 2800
    ambiguous: true
    effect: operations.MemoryBandwidthContention
    parameters:
      duration_s: {log_uniform: [5, 500]}
      flow_mbps: {log_uniform: [1000, 20000]}
      delay_ms: {log_uniform: [0.05, 1]}
      loss_rate: {choice: [0, {log_uniform: [1.0e-4, 0.03]}]}
      factor: {log_uniform: [1.05, 2]}
      period_s: {log_uniform: [0.5, 30]}
      duty_cycle: {choice: [1, {uniform: [0.2, 0.9]}]}
  # Each of 1,000 services once a month.
  retry_storm:
    weekly_count: 250
    effect: operations.RetryStorm
    parameters:
      duration_s: {log_uniform: [15, 600]}
      hosts: {log_integer: [1, 20]}
      wait_ms: {log_uniform: [200, 5000]}
      timeout_ms: {log_uniform: [200, 3000]}
      flow_factor: {log_uniform: [0.3, 4]}
