# Kinds of events that were chosen without knowledge of the detector, and on which it is not tuned.
# The format is that of operations.yaml, and every weekly_count is an estimate. An event of type
# "operations" draws them only if its "kinds" names them. Before tuning on a kind, move it there.
kinds:
  # A slow receiver on a lossless class: 0.05% of the hosts a day.
  pause_frames:
    weekly_count: 700
    ambiguous: true
    effect: operations.PauseFrames
    parameters:
      duration_s: {log_uniform: [2, 300]}
      whole_port: {choice: [false, false, false, true]}
      class_of_service: {choice: [40, 40, 32]}
      flow_mbps: {log_uniform: [20, 3000]}
      delay_ms: {log_uniform: [0.2, 30]}
      spread_share: {choice: [0, {log_uniform: [0.02, 0.5]}]}
  # A wrong guest image or network setting: 20 a day.
  mtu_misconfiguration:
    weekly_count: 140
    effect: operations.MtuMisconfiguration
    parameters:
      duration_s: {log_uniform: [60, 900]}
      hosts: {choice: [1, {log_integer: [2, 12]}]}
      max_payload_bytes: {choice: [1398, 1398, 8898]}
      stall_s: {log_uniform: [1, 7]}
  # Each rack switch twice a year. It cannot be drained, because its hosts have no other path.
  in_service_upgrade:
    weekly_count: 900
    effect: operations.InServiceUpgrade
    parameters:
      duration_s: {log_uniform: [0.1, 25]}
  # A full flow cache or a busy control plane: 0.3% of the rack switches a day.
  metering_overload:
    weekly_count: 500
    effect: operations.MeteringOverload
    parameters:
      duration_s: {log_uniform: [5, 400]}
      miss_rate: {log_uniform: [0.02, 0.9]}
  # Two a day. Storm control limits most of them to a few percent of a link.
  broadcast_storm:
    weekly_count: 14
    effect: operations.BroadcastStorm
    parameters:
      duration_s: {log_uniform: [5, 300]}
      load_share: {choice: [{log_uniform: [0.01, 0.1]}, {uniform: [0.5, 1.3]}]}
      factor: {log_uniform: [1.1, 5]}
  # Periods of repeated bursts: 0.5% of the ports below the aggregation switches a day.
  microbursts:
    weekly_count: 10000
    ambiguous: true
    effect: operations.Microbursts
    parameters:
      duration_s: {log_uniform: [2, 300]}
      target: {tier: {choice: [host, host, host, host, rack]}}
      upward: false
      loss_rate: {log_uniform: [1.0e-5, 1.0e-2]}
      delay_ms: {log_uniform: [0.01, 0.5]}
  # Replication or a failover preempts the batch class: 200 a day.
  priority_starvation:
    weekly_count: 1400
    effect: operations.PriorityStarvation
    parameters:
      duration_s: {log_uniform: [5, 400]}
      target: {tier: {choice: [rack, spine, inter_region, inter_region]}}
      upward: {choice: [false, true]}
      class_of_service: {choice: [32, 32, 32, 0]}
      flow_mbps: {log_uniform: [5, 500]}
      delay_ms: {log_uniform: [1, 100]}
      loss_rate: {log_uniform: [1.0e-4, 0.05]}
  # A driver or firmware defect: 0.02% of the hosts a day. Most watchdogs fire after 5 to 15 s.
  transmit_queue_hang:
    weekly_count: 280
    ambiguous: true
    effect: operations.TransmitQueueHang
    parameters:
      duration_s: {choice: [{uniform: [5, 15]}, {uniform: [5, 15]}, {log_uniform: [15, 200]}]}
      queues: {choice: [4, 8, 16, 32, 64]}
      reset_s: {log_uniform: [0.5, 6]}
  # 50 a day, over all providers and peers.
  transit_degradation:
    weekly_count: 350
    effect: operations.TransitDegradation
    parameters:
      duration_s: {log_uniform: [20, 900]}
      gateways: {log_integer: [1, 16]}
      client_share: {log_uniform: [0.1, 1]}
      round_trip_ms: {log_uniform: [20, 400]}
      window_bytes: {log_uniform: [6000, 3.0e+5]}
  # Ten rollout steps a day turn an offload off, until they are rolled back.
  offload_regression:
    weekly_count: 70
    ambiguous: true
    effect: operations.OffloadRegression
    parameters:
      duration_s: {log_uniform: [120, 900]}
      hosts: {log_integer: [1, 12]}
      stagger_s: {log_uniform: [1, 30]}
      flow_mbps: {log_uniform: [600, 6000]}
      delay_ms: {log_uniform: [0.01, 0.3]}
