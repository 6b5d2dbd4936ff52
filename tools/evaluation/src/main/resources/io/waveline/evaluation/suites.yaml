# Each case is a scenario that extends "random" unless it says otherwise. A case may name one of the
# event lists in place of its events. Three minutes without events come first, except at start-up.
event_lists:
  faults_among_operations:
    - {type: operations, per_host_hour: 1.5}
    - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 9, start_s: {uniform: [200, 275]}, target: {tier: {choice: [host, host, host, rack, rack, spine, spine, inter_region]}}}
    - {type: blackhole, start_s: {uniform: [200, 275]}, flow_fraction: {log_uniform: [0.02, 0.5]}}
  sampled_faults:
    - {type: operations, repeat: 25, start_s: 100, every_s: 5}
    - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 9, start_s: {uniform: [120, 145]}, target: {tier: {choice: [host, host, host, rack, rack, spine, spine, inter_region]}}}
    - {type: blackhole, start_s: {uniform: [120, 145]}, flow_fraction: {log_uniform: [0.02, 0.5]}}
  mixed_faults:
    - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 4, start_s: {uniform: [180, 200]}}
    - {type: blackhole, start_s: {uniform: [180, 200]}, flow_fraction: {log_uniform: [0.01, 0.5]}}
    - {type: {choice: [incast, burst_incast, elephants, slow_service]}, repeat: 3, start_s: {uniform: [180, 260]}, duration_s: {uniform: [20, 90]}}
  cable_faults:
    - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 6, start_s: {uniform: [180, 200]}, target: {tier: {choice: [host, host, host, rack, rack, spine]}}}
    - {type: {choice: [incast, burst_incast, elephants, slow_service]}, repeat: 3, start_s: {uniform: [180, 260]}, duration_s: {uniform: [20, 90]}}

suites:
  faults:
    mixed:
      events: mixed_faults
    loss:
      events:
        - {type: loss, repeat: 6, start_s: {uniform: [180, 200]}}
    reduced-rate:
      events:
        - {type: reduced_rate, repeat: 6, start_s: {uniform: [180, 200]}}
    latency:
      events:
        - {type: latency, repeat: 6, start_s: {uniform: [180, 200]}}
    blackhole:
      events:
        - {type: blackhole, repeat: 2, start_s: {uniform: [180, 200]}}
        - {type: blackhole, repeat: 4, start_s: {uniform: [180, 200]}, flow_fraction: {log_uniform: [0.01, 0.5]}}
    flapping:
      events:
        - {type: flapping, repeat: 5, start_s: {uniform: [180, 200]}}
    # Data flows from servers to clients only, so one direction of a client's link carries mostly ACKs.
    through-acks:
      traffic:
        services:
          - {name: objects, port: 9000, response_fraction: 1, host_fraction: 0.15, median_bytes: {log_uniform: [2.0e+4, 2.0e+6]}}
          - {name: queries, port: 5432, response_fraction: 1, host_fraction: 0.1, think_time_ms: {log_uniform: [0.1, 3]}}
      events:
        - {type: {choice: [latency, blackhole, flapping, loss]}, repeat: 6, start_s: {uniform: [180, 200]}, direction: up, target: {tier: host}}
    few-flows:
      events:
        - {type: blackhole, repeat: 5, start_s: {uniform: [180, 200]}, affected_flows: {uniform: [55, 150]}}
        - {type: latency, repeat: 3, start_s: {uniform: [180, 200]}, added_latency_ms: {log_uniform: [5, 200]}, affected_flows: {uniform: [70, 180]}}
        - {type: loss, repeat: 2, start_s: {uniform: [180, 200]}, loss_rate: {uniform: [0.05, 0.1]}, affected_flows: {uniform: [200, 600]}}
    simultaneous:
      fabric: {regions: {integer: [2, 3]}, pods_per_region: {integer: [4, 6]}, racks_per_pod: {integer: [8, 12]}, planes: 4, spines_per_plane: 4}
      export: {records_per_host_second: {log_uniform: [6, 20]}}
      events:
        - type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}
          repeat: {integer: [25, 32]}
          start_s: {uniform: [180, 185]}
          target: {tier: {choice: [host, host, host, rack, rack, rack, spine, spine, inter_region]}}
    busiest-host:
      events:
        - {type: {choice: [loss, reduced_rate, latency, blackhole, flapping]}, start_s: {uniform: [180, 200]}, target: {tier: host, pick: busiest}}
    congested-link:
      events:
        - {type: {choice: [incast, burst_incast]}, label: victim, duration_s: 140}
        - {type: {choice: [loss, latency, blackhole, flapping]}, start_s: {uniform: [185, 200]}, target: {same_as: victim}}
        - {type: elephants, label: core, duration_s: 140}
        - {type: {choice: [loss, latency, blackhole, flapping]}, start_s: {uniform: [185, 200]}, target: {same_as: core}}
    route-churn:
      events:
        - {type: route_churn, label: churn, duration_s: 140, scope: {choice: [pod, fabric]}, changes_per_minute: 100}
        - type: {choice: [loss, reduced_rate, latency, blackhole]}
          repeat: 3
          start_s: {uniform: [185, 200]}
          target: {same_as: churn, tier: {choice: [host, rack, spine]}}
    during-surge:
      duration_s: 330
      export: {records_per_host_second: {log_uniform: [4, 12]}}
      events:
        - {type: surge, start_s: {uniform: [180, 200]}, duration_s: {uniform: [40, 70]}}
        - {type: {choice: [loss, reduced_rate, latency, blackhole]}, repeat: 4, start_s: {uniform: [185, 210]}}
    every-hop:
      export: {every_hop: true, records_per_host_second: {log_uniform: [6, 20]}}
      events: mixed_faults
    partial-data:
      events:
        - {type: datagram_loss, duration_s: 140, loss_rate: {uniform: [0.005, 0.03]}}
        - {type: silent_exporters, duration_s: 140, scope: rack}
        - {type: {choice: [loss, reduced_rate, latency, blackhole]}, repeat: 4, start_s: {uniform: [180, 200]}}

  # Congestion first shows the sizes of the queues, as it does in a fabric that has run for a while.
  known-queues:
    faults-after-congestion:
      duration_s: 440
      export: {records_per_host_second: {log_uniform: [5, 15]}}
      events:
        - {type: {choice: [incast, elephants]}, repeat: 30, start_s: 150, every_s: 3, duration_s: {uniform: [15, 40]}}
        - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 12, start_s: {uniform: [300, 315]}}

  life-cycle:
    hour-long:
      duration_s: 3960
      fabric: {regions: 1, pods_per_region: 3, racks_per_pod: 4, hosts_per_rack: {integer: [8, 16]}}
      events:
        - {type: {choice: [loss, reduced_rate, latency, flapping]}, repeat: 3, start_s: {uniform: [180, 200]}, duration_s: 3600}
    at-start-up:
      duration_s: 240
      events:
        - {type: {choice: [loss, latency, blackhole]}, repeat: 3, start_s: -30, duration_s: 300, target: {tier: {choice: [rack, spine, inter_region]}}}
        - {type: {choice: [loss, latency]}, start_s: -30, duration_s: 300, target: {tier: host}}
    closed-loop:
      duration_s: 560
      routing: {drain_on_alarm_s: {uniform: [60, 120]}}
      events:
        - {type: {choice: [loss, latency, blackhole, flapping]}, repeat: 2, start_s: {uniform: [180, 200]}, duration_s: 70, target: {tier: {choice: [rack, spine]}}}
        - {type: {choice: [loss, latency, blackhole, flapping]}, repeat: 2, start_s: {uniform: [180, 200]}, duration_s: 400, target: {tier: {choice: [rack, spine]}}}
    switch-failure:
      events:
        - {type: switch_failure, start_s: {uniform: [180, 200]}}

  # One failing switch in each run: all its ports, a line card, or its routes to some hosts.
  switches:
    failing-switch:
      duration_s: 310
      fabric: {regions: {choice: [1, 2]}, pods_per_region: {integer: [3, 6]}, racks_per_pod: {integer: [4, 10]}, hosts_per_rack: {integer: [6, 12]}}
      export: {records_per_host_second: {log_uniform: [4, 14]}}
      events:
        - {type: {choice: [switch_failure, line_card_failure, line_card_failure, forwarding_table_failure]}, start_s: {uniform: [180, 190]}}

  exporters:
    # For one seed, the first two cases have the same fabric, traffic and events.
    one-vendor: {events: mixed_faults}
    mixed-vendors:
      export:
        variants:
          netflow9: 0.2
          proxy: 0.15
          egress_metering: 0.3
          bidirectional_metering: 0.2
          address_order_direction: 0.2
          fixed_start: 0.3
          message_sequence: 0.25
          inclusive_sequence: 0.25
          constant_sequence: 0.05
          template_sampling: 0.25
          physical_interfaces: 0.25
          layer2_octets: 0.2
          nanosecond_fraction: 0.2
          impossible_counters: 0.1
      events: mixed_faults
    some-timeouts-60: {export: {variants: {long_timeout: 0.1}}, events: mixed_faults}
    some-second-timestamps: {export: {variants: {second_timestamps: 0.1}}, events: mixed_faults}
    sparse-flows: {export: {records_per_host_second: {log_uniform: [1, 5]}}, events: mixed_faults}
    packet-1024: {export: {sampling_mode: packet, sampling_interval: 1024}, fabric: {host_gbps: 10}, events: mixed_faults}
    packet-4096: {export: {sampling_mode: packet, sampling_interval: 4096}, fabric: {host_gbps: 25}, events: mixed_faults}
    packet-16384: {export: {sampling_mode: packet, sampling_interval: 16384}, events: mixed_faults}
    timeout-30: {export: {active_timeout_s: 30}, events: mixed_faults}
    timeout-60: {export: {active_timeout_s: 60}, events: mixed_faults}
    second-timestamps: {export: {timestamps: seconds}, events: mixed_faults}
    netflow5: {export: {protocol: netflow5, timestamps: milliseconds}, fabric: {ipv6: false}, events: mixed_faults}
    netflow9: {export: {protocol: netflow9, timestamps: milliseconds}, events: mixed_faults}
    sflow: {export: {protocol: sflow5, sampling_mode: packet, sampling_interval: 4096}, fabric: {host_gbps: 10}, events: mixed_faults}
    some-opaque: {fabric: {opaque_fraction: {uniform: [0.1, 0.6]}}, events: mixed_faults}
    all-opaque: {fabric: {opaque_fraction: 1}, events: mixed_faults}
    vendor-hashes:
      fabric:
        opaque_fraction: 1
        vendor_hashes:
          - {algorithm: crc16, key: {choice: [five_tuple, shuffled, symmetric, ingress]}, selection: {choice: [modulo, modulo, threshold, buckets]}}
          - {algorithm: crc32, key: {choice: [five_tuple, shuffled, symmetric, ingress]}, selection: {choice: [modulo, modulo, threshold, buckets]}}
          - {algorithm: {choice: [crc16, crc32, xor]}, key: {choice: [five_tuple, shuffled]}, selection: {choice: [modulo, threshold, resilient]}}
      export: {every_hop: true, interfaces: true, records_per_host_second: {log_uniform: [6, 20]}}
      events: mixed_faults
    opaque-every-hop:
      fabric: {opaque_fraction: 1}
      export: {every_hop: true, interfaces: true, records_per_host_second: {log_uniform: [6, 20]}}
      events: mixed_faults

  redundancy:
    # Routes and the exporter tell the cables of a host with two switches apart.
    dual-homed:
      fabric: {cabling: {rack_switches: 2, standby_fraction: {choice: [0, 0, 0.3, 1]}}, pod_prefixes: {choice: [false, true]}}
      events: cable_faults
    # Each member is reported by both of its switches.
    bundles:
      fabric: {cabling: {host_bundle: {choice: [1, 2, 2]}, rack_bundle: {choice: [2, 2, 4]}, core_bundle: {choice: [2, 3, 4]}}, planes: {choice: [1, 2, 2, 4]}, spines_per_plane: {choice: [1, 2, 4]}}
      export: {every_hop: true, interfaces: true, records_per_host_second: {log_uniform: [6, 20]}}
      events: cable_faults
    # Only the members that lead up from a rack are reported, so faults of others get a link_set.
    bundles-first-hop:
      fabric: {cabling: {host_bundle: {choice: [1, 2, 2]}, rack_bundle: {choice: [2, 2, 4]}, core_bundle: {choice: [1, 2, 4]}}, planes: {choice: [1, 2, 2, 4]}, spines_per_plane: {choice: [1, 2, 4]}}
      export: {interfaces: true}
      events: cable_faults
    unreported-members:
      fabric: {cabling: {host_bundle: 2, rack_bundle: {choice: [2, 4]}, core_bundle: {choice: [2, 4]}, reports_members: false}, planes: {choice: [2, 4]}, spines_per_plane: {choice: [1, 2, 4]}}
      export: {interfaces: true, port_counters: {choice: [false, true]}}
      events: cable_faults
    # Rack switches export the inner flows, and the others the outer ones.
    vxlan:
      fabric: {vxlan: true, planes: {choice: [2, 4]}, spines_per_plane: {choice: [2, 3, 4]}, cabling: {rack_switches: {choice: [1, 1, 2]}, core_bundle: {choice: [1, 1, 2]}}}
      export: {every_hop: true, interfaces: true, records_per_host_second: {log_uniform: [12, 40]}}
      events: mixed_faults
    member-shutdowns:
      duration_s: 420
      fabric: {cabling: {host_bundle: 2, rack_bundle: {choice: [2, 4]}, core_bundle: {choice: [2, 4]}}, planes: 2, spines_per_plane: 2, host_gbps: 10}
      export: {interfaces: true, sampling_mode: {choice: [flow, packet]}, every_hop: {choice: [false, true]}, port_counters: {choice: [false, true]}, records_per_host_second: {log_uniform: [6, 20]}}
      events:
        - {type: drain, repeat: 40, every_s: 4.5, duration_s: {log_uniform: [20, 120]}, target: {tier: {choice: [host, rack, spine]}}}
    redundant-sflow:
      extends: sampled
      fabric: {cabling: {rack_switches: {choice: [1, 2]}, host_bundle: {choice: [1, 2]}, rack_bundle: 2, core_bundle: {choice: [1, 2]}}}
      export: {every_hop: true}
      events: sampled_faults
    redundant-cloud:
      extends: cloud
      fabric:
        pods_per_region: 4
        racks_per_pod: {integer: [5, 8]}
        hosts_per_rack: {integer: [8, 12]}
        planes: 2
        cabling: {rack_switches: 2, rack_bundle: {choice: [1, 2]}, standby_fraction: {choice: [0, 0.3]}}
      export: {interfaces: true, both_rack_switches: true}
      duration_s: 400
      events: faults_among_operations

  events:
    incasts:
      duration_s: 480
      events:
        - {type: {choice: [incast, incast, burst_incast, burst_incast, rack_incast]}, repeat: 90, every_s: 3, duration_s: {log_uniform: [2, 90]}}
    elephants:
      duration_s: 480
      events:
        - type: elephants
          repeat: 50
          every_s: 5.5
          duration_s: {log_uniform: [5, 90]}
          target: {tier: {choice: [host, rack, rack, spine, spine, inter_region]}}
    slow-services:
      duration_s: 480
      traffic: {slow_host_fraction: {uniform: [0.02, 0.1]}}
      events:
        - {type: slow_service, repeat: 130, every_s: 2, duration_s: {log_uniform: [5, 120]}}
        - {type: slow_service, repeat: 3, every_s: 90, duration_s: 50, scope: {choice: [rack, pod, fabric]}}
    surges:
      duration_s: 400
      export: {records_per_host_second: {log_uniform: [4, 12]}}
      events:
        - {type: surge, repeat: 2, every_s: 100, duration_s: {uniform: [15, 60]}}
        - {type: {choice: [incast, burst_incast, elephants, slow_service]}, repeat: 30, every_s: 6, duration_s: {uniform: [10, 60]}}
    drains:
      duration_s: 480
      events:
        - {type: drain, repeat: 60, every_s: 4.5, duration_s: {log_uniform: [5, 60]}}
        - {type: route_churn, duration_s: 280, scope: fabric}
        - {type: {choice: [incast, slow_service]}, repeat: 40, every_s: 7, duration_s: {uniform: [10, 60]}}
    wrong-routes:
      duration_s: 480
      events:
        - {type: wrong_seed, switch_fraction: {uniform: [0, 0.1]}}
        - {type: missed_route_update, repeat: 20, every_s: 13, duration_s: {uniform: [20, 120]}}
        - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service]}, repeat: 60, every_s: 4.5, duration_s: {uniform: [10, 60]}}
    events-with-partial-data:
      duration_s: 480
      events:
        - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service, drain]}, repeat: 90, every_s: 3, duration_s: {uniform: [10, 60]}}
        - {type: datagram_loss, repeat: 4, every_s: 70, duration_s: {uniform: [10, 50]}, loss_rate: {log_uniform: [0.01, 0.1]}}
        - {type: silent_exporters, repeat: 8, every_s: 35, duration_s: {uniform: [10, 60]}, scope: {choice: [rack, rack, rack, pod]}, reboot: {choice: [false, true]}}
    events-by-exporter:
      duration_s: 400
      fabric: {host_gbps: {choice: [10, 25]}, opaque_fraction: {choice: [0, 0, 0.3, 1]}}
      export:
        sampling_mode: {choice: [flow, packet]}
        protocol: {choice: [ipfix, netflow9]}
        active_timeout_s: {choice: [10, 30, 60]}
        every_hop: {choice: [false, false, true]}
      events:
        - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service, drain]}, repeat: 60, every_s: 3, duration_s: {uniform: [10, 60]}}

  # The kinds of events and their weekly counts are in the simulator's operations.yaml. 3 events for
  # each host and hour are 340 times the estimated rate, and one for each host in a run of "week".
  operations:
    week:
      extends: cloud
      duration_s: 1500
      export: {records_per_host_second: {log_uniform: [3, 20]}}
      events:
        - {type: operations, per_host_hour: 3}
    all-kinds:
      extends: cloud
      duration_s: 700
      events:
        - {type: operations, mix: uniform, per_host_hour: 0.6}
    faults-among-operations:
      extends: cloud
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      duration_s: 400
      events: faults_among_operations
    # Each fault begins on the link of an event that is under way.
    faults-on-operations:
      extends: cloud
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      duration_s: 380
      events:
        - type: operations
          mix: uniform
          kinds: [cpu_starvation, live_migration, service_restart, slow_service, slow_ports, new_slow_service, new_workload, tenant_rate_limit, port_scan, host_sweep, bulk_copy, incast, burst_incast, elephants, deep_buffer_elephants]
          repeat: 10
          start_s: {uniform: [180, 200]}
          duration_s: {uniform: [60, 200]}
          then: {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, start_s: {uniform: [0, 50]}}
    faults-after-growth:
      extends: cloud
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      duration_s: 420
      events:
        - type: operations
          mix: uniform
          kinds: [new_host, new_workload, shuffle]
          repeat: 6
          start_s: {uniform: [180, 200]}
          duration_s: 240
          then: {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, start_s: {uniform: [10, 90]}}
        - type: new_rack
          repeat: 2
          start_s: {uniform: [180, 200]}
          then: {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, start_s: {uniform: [10, 90]}, target: {tier: rack}}
        - type: {choice: [link_drain, switch_drain]}
          repeat: 2
          start_s: {uniform: [180, 200]}
          duration_s: 240
          target: {tier: rack}
          then: {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, start_s: {uniform: [10, 90]}, target: {tier: rack}}
    faults-on-one-port:
      extends: cloud
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      duration_s: 400
      traffic:
        services:
          - {name: main, port: 443, share: {log_uniform: [60, 2000]}, host_fraction: {choice: [0.3, 1]}, think_time_ms: {log_uniform: [0.1, 5]}}
          - {name: agent, port: 9100, host_fraction: 1}
          - {name: storage, port: 3260, share: 5}
      events: faults_among_operations
    faults-in-overlay:
      extends: cloud
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      duration_s: 400
      traffic:
        services:
          - {name: tenant-rpc, transport: vxlan, share: {log_uniform: [40, 500]}, host_fraction: 1, median_bytes: {log_uniform: [2.0e+3, 1.0e+5]}, think_time_ms: {log_uniform: [0.1, 5]}}
          - {name: tenant-bulk, transport: vxlan, share: {log_uniform: [20, 200]}, median_bytes: {log_uniform: [1.0e+5, 2.0e+6]}}
          - {name: agent, port: 9100, host_fraction: 1}
          - {name: storage, port: 3260, share: 5}
      events: faults_among_operations
    faults-on-pools:
      extends: cloud
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      duration_s: 400
      export: {both_directions: true, both_rack_switches: {choice: [false, true]}}
      traffic:
        services:
          - {name: rpc, port: 8443, host_fraction: 1}
          - {name: database-pool, port: 3306, persistent: true, share: {uniform: [20, 80]}, request_interval_s: {log_uniform: [1, 20]}, median_bytes: {log_uniform: [1.0e+3, 2.0e+5]}}
          - {name: cache-pool, port: 6379, persistent: true, share: {uniform: [20, 80]}, request_interval_s: {log_uniform: [1, 5]}, median_bytes: {log_uniform: [300, 2.0e+4]}}
      events: faults_among_operations

  # Most events are of the kinds for which a link fault ever wins the attribution. Reports weight each
  # kind by its weekly count, so these runs can be merged with those of "week". The other kinds let the
  # detector learn the queues. Events start at 0.6 times the rate of the whole 200,000 hosts, so that
  # the suspects compete for the budget of attribution about as much as they would there.
  stratified:
    week-stratified:
      extends: cloud
      duration_s: 1500
      fabric: {regions: 2, pods_per_region: 4, racks_per_pod: {integer: [9, 10]}, hosts_per_rack: {integer: [8, 10]}}
      export: {records_per_host_second: {log_uniform: [3, 20]}}
      events:
        - {type: operations, repeat: 100, every_s: 12}
        - type: operations
          kinds: [bulk_copy, core_bulk_copy, tenant_rate_limit, host_shaper, repeated_pauses, socket_memory_pressure, receive_queue_overload]
          repeat: 300
          every_s: 4

    # The same for confirmed advisories, with the held-out kinds.
    confirmation-stratified:
      extends: cloud
      duration_s: 600
      fabric: {regions: 2, pods_per_region: 3, racks_per_pod: {integer: [6, 8]}, hosts_per_rack: {integer: [8, 10]}}
      export: {records_per_host_second: {log_uniform: [4, 20]}}
      events:
        - {type: operations, repeat: 60, every_s: 5}
        - type: operations
          kinds: [microbursts, bulk_copy, core_bulk_copy, tenant_rate_limit, host_shaper, repeated_pauses, socket_memory_pressure, receive_queue_overload, memory_bandwidth_contention, pause_frames, priority_starvation, packet_reordering, transmit_queue_hang, neighbor_resolution_failure, offload_regression, host_crash, deep_buffer_elephants]
          repeat: 100
          every_s: 3
        - type: operations
          mix: uniform
          kinds: [repeated_pauses, transmit_queue_hang, neighbor_resolution_failure, offload_regression, pause_frames, priority_starvation, power_cap, shared_buffer_exhaustion, in_service_upgrade, mtu_misconfiguration, conntrack_exhaustion, core_bulk_copy, broadcast_storm, ecn_misconfiguration]
          repeat: 20
          every_s: 15

  # Each switch samples 1 in 1,024 to 8,192 packets and exports their headers.
  sampling:
    sampled-faults:
      extends: sampled
      duration_s: 270
      events: sampled_faults
    sampled-real-fabric:
      extends: sampled-redundant
      duration_s: 270
      events: sampled_faults
    sampled-loss:
      extends: sampled
      duration_s: 230
      events:
        - {type: loss, repeat: 8, start_s: {uniform: [90, 105]}, target: {tier: {choice: [host, rack, spine]}}}
    sampled-week:
      extends: sampled
      duration_s: 720
      events:
        - {type: operations, repeat: 600, start_s: 90, every_s: 0.9}
    sampled-real-week:
      extends: sampled-redundant
      duration_s: 420
      events:
        - {type: operations, repeat: 400, start_s: 80, every_s: 0.7}
    # The kinds that load or drain links between switches.
    sampled-core-events:
      extends: sampled
      duration_s: 600
      events:
        - type: operations
          kinds: [core_bulk_copy, shuffle, rack_incast, elephants, deep_buffer_elephants, link_drain, switch_drain]
          repeat: 100
          start_s: 90
          every_s: 4

  # Three events of each kind in the simulator's held-out-operations.yaml, among 30 everyday ones.
  held-out:
    held-out-kinds:
      extends: cloud
      duration_s: 900
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      events:
        - {type: operations, repeat: 30, every_s: 18}
        - {type: pause_frames, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: mtu_misconfiguration, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: in_service_upgrade, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: metering_overload, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: broadcast_storm, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: microbursts, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: priority_starvation, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: transmit_queue_hang, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: transit_degradation, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: offload_regression, repeat: 3, start_s: {uniform: [180, 720]}}

  # The same for held-out-operations-2.yaml.
  held-out-2:
    held-out-kinds-2:
      extends: cloud
      duration_s: 900
      fabric: {pods_per_region: 4, racks_per_pod: {integer: [7, 10]}, hosts_per_rack: {integer: [8, 12]}}
      events:
        - {type: operations, repeat: 30, every_s: 18}
        - {type: neighbor_resolution_failure, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: ecmp_table_overflow, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: premature_advertisement, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: shared_buffer_exhaustion, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: ecn_misconfiguration, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: wan_reroute, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: packet_reordering, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: timestamp_batching, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: memory_bandwidth_contention, repeat: 3, start_s: {uniform: [180, 720]}}
        - {type: retry_storm, repeat: 3, start_s: {uniform: [180, 720]}}

  coverage:
    datagram-loss:
      events:
        - {type: datagram_loss, repeat: 4, every_s: 33, duration_s: {uniform: [5, 30]}, loss_rate: {log_uniform: [0.01, 0.5]}, exporter_fraction: {choice: [0.3, 1]}}
    silent-exporters:
      events:
        - {type: silent_exporters, repeat: 3, every_s: 45, duration_s: {uniform: [5, 40]}, scope: {choice: [rack, pod]}, reboot: {choice: [false, true]}}
    collector-crash:
      events:
        - {type: incast, duration_s: 100}
        - {type: silent_exporters, start_s: {uniform: [185, 220]}, duration_s: {uniform: [20, 90]}, scope: fabric, exporter_fraction: {log_uniform: [0.02, 0.5]}}

  large:
    medium-fabric:
      extends: medium
      duration_s: 320
      events:
        - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 10, start_s: {uniform: [180, 200]}}
        - {type: blackhole, repeat: 4, start_s: {uniform: [180, 200]}, affected_flows: {log_uniform: [55, 500]}}
        - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service]}, repeat: 20, start_s: {uniform: [180, 260]}, duration_s: {uniform: [20, 90]}}

  full-size-events:
    faults-and-events:
      extends: wavecrest
      duration_s: 320
      events:
        - {type: {choice: [loss, loss, reduced_rate, latency, blackhole, flapping]}, repeat: 40, start_s: {uniform: [180, 200]}}
        - {type: {choice: [incast, burst_incast, rack_incast, elephants, slow_service]}, repeat: 200, start_s: {uniform: [180, 280]}, duration_s: {uniform: [10, 90]}}
        - {type: drain, repeat: 4, start_s: {uniform: [180, 280]}, duration_s: 30}

  full-size:
    fault-free:
      extends: wavecrest
      duration_s: 1380
      events: []
