# The value of every key that a scenario leaves out. Most are drawn by seed.
scenario:
  start_ms: 1799000000000
  duration_s: 300
  fabric:
    regions: 2
    pods_per_region: 2
    racks_per_pod: 6
    hosts_per_rack: 16
    planes: 4
    spines_per_plane: 2
    parallel_cables: 1
    cabling:
      rack_switches: 1
      host_bundle: 1
      rack_bundle: 1
      core_bundle: 1
      standby_fraction: 0
      reports_members: true
    pod_prefixes: false
    vxlan: false
    border_switches: false
    ipv6: false
    loopback_exporters: false
    host_gbps: {choice: [10, 25, 25, 50, 100]}
    max_link_utilization: {uniform: [0.35, 0.65]}
    buffer_bytes: {log_uniform: [5.0e+5, 8.0e+6]}
    region_latency_ms: {log_uniform: [1, 30]}
    ecmp_hash: murmur3
    opaque_fraction: 0
    vendor_hashes: []
  traffic:
    utilization: {log_uniform: [0.03, 0.2]}
    host_skew: {uniform: [0.3, 1.1]}
    host_speed_sigma: {uniform: [0.1, 0.45]}
    slow_host_fraction: {log_uniform: [0.003, 0.04]}
    slow_host_factor: {log_uniform: [3, 20]}
    host_pause_probability: {log_uniform: [0.0005, 0.01]}
    host_pause_ms: {log_uniform: [30, 400]}
    burstiness: {uniform: [0.05, 0.35]}
    drift_amplitude: {uniform: [0, 0.25]}
    ack_record_fraction: {uniform: [0.05, 0.6]}
    rack_local_fraction: {uniform: [0.02, 0.15]}
    pod_local_fraction: {uniform: [0.1, 0.35]}
    inter_region_fraction: {uniform: [0.02, 0.12]}
    host_latency_us: {log_uniform: [20, 250]}
    min_rto_ms: {choice: [5, 20, 50, 200, 200]}
    connect_timeout_s: {choice: [3, 7, 15]}
    background_loss_rate: {log_uniform: [1.0e-6, 1.0e-4]}
    mss_bytes: {choice: [1448, 1448, 1448, 8948]}
    services:
      - name: rpc
        port: 8443
        share: {uniform: [15, 45]}
        median_bytes: {log_uniform: [2.0e+3, 6.0e+4]}
        think_time_ms: {log_uniform: [0.1, 5]}
        host_fraction: {uniform: [0.5, 1]}
      - name: cache
        port: 11211
        share: {uniform: [5, 25]}
        median_bytes: {log_uniform: [500, 2.0e+4]}
        reuse_fraction: {uniform: [0.6, 1]}
      - name: storage
        port: 3260
        class_of_service: 40
        share: {uniform: [15, 40]}
        median_bytes: {log_uniform: [1.0e+5, 2.0e+6]}
      - name: shuffle
        port: 7337
        class_of_service: 32
        share: {uniform: [4, 20]}
        median_bytes: {log_uniform: [5.0e+5, 8.0e+6]}
        host_fraction: {uniform: [0.4, 1]}
      - name: web
        port: 443
        share: {uniform: [5, 25]}
        median_bytes: {log_uniform: [2.0e+4, 3.0e+5]}
        paced_fraction: {uniform: [0.1, 0.5]}
        think_time_ms: {log_uniform: [0.2, 20]}
      - name: replication
        port: 5432
        persistent: true
        share: {uniform: [1, 10]}
        paced_mbps: {log_uniform: [0.3, 10]}
  export:
    protocol: ipfix
    sampling_mode: flow
    sampling_interval: 0
    records_per_host_second: 20
    sampling_report: {choice: [inventory, options, record]}
    active_timeout_s: 10
    timestamps: milliseconds
    interfaces: true
    every_hop: false
    both_rack_switches: false
    both_directions: false
    packet_headers: false
    port_counters: false
    host_counters: false
    max_delay_s: {uniform: [0.3, 2.5]}
    clock_error_ms: {uniform: [20, 240]}
    template_interval_s: 30
    loss_rate: {log_uniform: [1.0e-4, 5.0e-3]}
    duplicate_rate: {log_uniform: [1.0e-4, 5.0e-3]}
    reorder_rate: {log_uniform: [1.0e-3, 2.0e-2]}
    variants: {}
  routing:
    changes_per_minute: {uniform: [2, 8]}
    convergence_ms: {uniform: [200, 1000]}
    drain_on_alarm_s: 0
  events: []

service:
  name: service
  port: 9000
  class_of_service: 0
  persistent: false
  share: 10
  host_fraction: {uniform: [0.2, 0.8]}
  response_fraction: {uniform: [0.2, 0.9]}
  median_bytes: {log_uniform: [1.0e+4, 1.0e+6]}
  size_sigma: {uniform: [0.7, 1.6]}
  tail_index: {uniform: [1.2, 2.2]}
  max_bytes: 1.0e+9
  paced_fraction: {uniform: [0, 0.15]}
  paced_mbps: {log_uniform: [20, 500]}
  paced_sigma: {uniform: [0.1, 1]}
  rate_sigma: {uniform: [0.2, 0.7]}
  think_time_ms: 0
  reuse_fraction: {uniform: [0, 0.8]}
  slow_flow_fraction: {log_uniform: [0.001, 0.03]}
  transport: tcp
  request_interval_s: 0
  outside_fraction: 0

event:
  start_s: 180
  duration_s: 120
  target: {tier: host, pick: random}

event_families:
  fault:
    target: {tier: {choice: [host, rack, spine, inter_region]}}
    direction: {choice: [up, down, both]}
    loss_rate: 0
    rate_factor: 1
    added_latency_ms: 0
    flow_fraction: 1
    affected_flows: 0
    period_s: 1
    duty_cycle: 1
    by_destination: false
    whole_switch: false
    port_fraction: 1
  incast:
    senders: {log_integer: [20, 400]}
    block_bytes: {log_uniform: [1.0e+5, 8.0e+6]}
    whole_rack: false
    period_s: 1
    duty_cycle: 1
    loss_rate: {log_uniform: [0.001, 0.03]}
  plain: {}

event_types:
  loss: {family: fault, loss_rate: {log_uniform: [0.001, 0.1]}}
  reduced_rate: {family: fault, rate_factor: {log_uniform: [0.01, 0.4]}}
  latency: {family: fault, added_latency_ms: {log_uniform: [0.3, 50]}}
  blackhole: {family: fault, loss_rate: 1}
  flapping:
    family: fault
    direction: both
    loss_rate: 1
    period_s: {log_uniform: [2, 20]}
    duty_cycle: {uniform: [0.1, 0.5]}
  switch_failure:
    family: fault
    target: {tier: {choice: [host, rack, spine]}}
    whole_switch: true
    direction: both
    loss_rate: {log_uniform: [0.02, 0.2]}
  line_card_failure:
    family: fault
    target: {tier: {choice: [host, rack, spine]}}
    whole_switch: true
    port_fraction: {uniform: [0.2, 0.5]}
    loss_rate: {choice: [{log_uniform: [0.02, 0.2]}, {log_uniform: [0.02, 0.2]}, 1]}
  forwarding_table_failure:
    family: fault
    target: {tier: {choice: [rack, spine]}}
    whole_switch: true
    direction: both
    loss_rate: 1
    by_destination: true
    flow_fraction: {log_uniform: [0.03, 0.3]}
  incast: {family: incast}
  burst_incast:
    family: incast
    period_s: {log_uniform: [1, 10]}
    duty_cycle: {uniform: [0.05, 0.4]}
  rack_incast: {family: incast, whole_rack: true}
  elephants:
    family: plain
    target: {tier: {choice: [rack, spine, inter_region]}}
    direction: {choice: [up, down]}
    sampled_flows: {log_integer: [2, 16]}
    flows: 0
    loss_rate: {log_uniform: [1.0e-4, 5.0e-3]}
  slow_service: {family: plain, scope: host, factor: {log_uniform: [3, 50]}}
  surge:
    family: plain
    factor: 10
    load_factor: {uniform: [1.1, 1.5]}
    slowdown: {uniform: [1, 2]}
  drain: {family: plain, target: {tier: {choice: [rack, spine, inter_region]}}}
  route_churn: {family: plain, scope: pod, changes_per_minute: 100}
  missed_route_update: {family: plain, target: {tier: {choice: [rack, spine]}}}
  wrong_seed: {family: plain, target: {tier: {choice: [rack, spine]}}, switch_fraction: 0}
  datagram_loss:
    family: plain
    scope: fabric
    exporter_fraction: 1
    loss_rate: {log_uniform: [0.01, 0.2]}
    reboot: false
  silent_exporters: {family: plain, scope: pod, exporter_fraction: 1, loss_rate: 1, reboot: false}
