# What happens in a week in a cloud of 200,000 hosts and is not a link fault. Every weekly_count is
# an estimate, not a measurement; the comment gives its assumption. "ambiguous" marks a kind that flow
# records alone cannot tell from a fault. A kind without "effect" is a type of defaults.yaml, and has
# the ranges below only when an event of type "operations" draws it.
kinds:
  # Each host is patched every four weeks.
  host_reboot:
    weekly_count: 50000
    effect: operations.HostDrain
    parameters:
      duration_s: {log_uniform: [15, 400]}
      drain_s: {log_uniform: [3, 120]}
      residual_share: {choice: [0, {log_uniform: [0.002, 0.2]}, {log_uniform: [0.002, 0.2]}]}
      boot_s: {log_uniform: [1, 60]}
      ramp_s: {log_uniform: [0.5, 90]}
      permanent: false
  # A service life of four years.
  host_decommission:
    weekly_count: 1000
    effect: operations.HostDrain
    parameters:
      duration_s: 3600
      drain_s: {log_uniform: [3, 300]}
      residual_share: {choice: [0, {log_uniform: [0.002, 0.2]}]}
      boot_s: 0
      ramp_s: 0
      permanent: true
  # 0.1% of the hosts a day.
  host_crash:
    weekly_count: 1400
    ambiguous: true
    effect: operations.HostCrash
    parameters:
      duration_s: {log_uniform: [20, 600]}
      port_down: false
      detection_s: {log_uniform: [3, 600]}
      residual_share: {log_uniform: [0.005, 0.5]}
      boot_s: {log_uniform: [1, 60]}
  # Half as often as a crash.
  host_power_off:
    weekly_count: 700
    ambiguous: true
    effect: operations.HostCrash
    parameters:
      duration_s: {log_uniform: [60, 1800]}
      port_down: true
      detection_s: {log_uniform: [3, 600]}
      residual_share: {log_uniform: [0.005, 0.5]}
      boot_s: {log_uniform: [1, 60]}
  # 1% of the hosts a day.
  cpu_starvation:
    weekly_count: 14000
    effect: operations.CpuStarvation
    parameters:
      duration_s: {log_uniform: [5, 400]}
      factor: {log_uniform: [1.5, 100]}
      wait_ms: {choice: [0, {log_uniform: [0.5, 200]}]}
      period_s: {log_uniform: [0.1, 30]}
      duty_cycle: {choice: [1, 1, {uniform: [0.2, 0.9]}]}
  # Snapshots, memory reclaim and firmware stalls: 0.5% of the hosts a day.
  host_pause:
    weekly_count: 7000
    effect: operations.HostPause
    parameters: {duration_s: {log_uniform: [0.2, 20]}, pause_s: 20, gap_s: 1}
  # One pause in fifty recurs, which looks like a flapping link.
  repeated_pauses:
    weekly_count: 150
    ambiguous: true
    effect: operations.HostPause
    parameters:
      duration_s: {log_uniform: [20, 300]}
      pause_s: {log_uniform: [0.1, 8]}
      gap_s: {log_uniform: [3, 60]}
  # 1% of the hosts a day.
  live_migration:
    weekly_count: 14000
    effect: operations.LiveMigration
    parameters:
      duration_s: {log_uniform: [3, 180]}
      load_share: {uniform: [0.05, 0.9]}
      factor: {log_uniform: [1, 5]}
      blackout_s: {log_uniform: [0.03, 5]}
  # Replacements, and returns from repair.
  new_host:
    weekly_count: 2000
    effect: operations.NewHosts
    parameters:
      duration_s: {log_uniform: [10, 200]}
      scope: host
      ramp_s: {log_uniform: [0.5, 120]}
      warm_up_factor: {choice: [1, {log_uniform: [1, 8]}]}
  # Growth of about 20% a year.
  new_rack:
    weekly_count: 100
    effect: operations.NewHosts
    parameters:
      duration_s: {log_uniform: [10, 200]}
      scope: rack
      ramp_s: {log_uniform: [0.5, 120]}
      warm_up_factor: {choice: [1, {log_uniform: [1, 8]}]}
  # 3% of the hosts a day.
  service_restart:
    weekly_count: 42000
    effect: operations.ServiceRestart
    parameters:
      duration_s: {log_uniform: [0.5, 90]}
      services: {choice: [1, 1, 1, 2, 4]}
      hosts: 1
      stagger_s: 0
      demand_share: {choice: [1, {uniform: [0.05, 1]}]}
      reply: reset
      warm_up_s: {log_uniform: [1, 120]}
      warm_up_factor: {log_uniform: [1, 20]}
  # One restart in ten fails, and the port stays closed.
  closed_port:
    weekly_count: 4000
    effect: operations.ServiceRestart
    parameters:
      duration_s: {log_uniform: [60, 600]}
      services: {choice: [1, 1, 2, 64]}
      hosts: 1
      stagger_s: 0
      demand_share: 1
      reply: reset
      warm_up_s: 0
      warm_up_factor: 1
  # A firewall rule or a full accept queue drops SYNs: half as often.
  filtered_port:
    weekly_count: 2000
    effect: operations.ServiceRestart
    parameters:
      duration_s: {log_uniform: [5, 400]}
      services: {choice: [1, 1, 2]}
      hosts: 1
      stagger_s: 0
      demand_share: 1
      reply: none
      warm_up_s: 0
      warm_up_factor: 1
  # 1,000 services, each deployed on every working day.
  rolling_deploy:
    weekly_count: 5000
    effect: operations.ServiceRestart
    parameters:
      duration_s: {log_uniform: [1, 40]}
      services: {choice: [1, 1, 2]}
      hosts: {log_integer: [3, 60]}
      stagger_s: {log_uniform: [0.2, 15]}
      demand_share: {choice: [0, 1, {log_uniform: [0.02, 1]}]}
      reply: reset
      warm_up_s: {log_uniform: [1, 60]}
      warm_up_factor: {log_uniform: [1, 10]}
  # 2% of the hosts a day.
  slow_service:
    weekly_count: 28000
    parameters:
      duration_s: {log_uniform: [5, 400]}
      factor: {log_uniform: [1.5, 500]}
  # 0.5% of the hosts a day.
  slow_ports:
    weekly_count: 7000
    effect: operations.SlowPorts
    parameters:
      duration_s: {log_uniform: [5, 400]}
      services: {integer: [2, 5]}
      factor: {log_uniform: [1.5, 200]}
      wait_ms: {choice: [0, {log_uniform: [1, 1000]}]}
  # 0.5% of the hosts a day.
  new_slow_service:
    weekly_count: 7000
    effect: operations.NewWorkload
    parameters:
      duration_s: {log_uniform: [30, 600]}
      server: true
      ports: {choice: [1, 1, {log_integer: [2, 30]}]}
      peers: {log_integer: [2, 500]}
      outbound_fraction: {choice: [0, 1, {uniform: [0, 1]}]}
      flow_factor: {log_uniform: [0.1, 10]}
      max_load_share: 0.3
      median_bytes: {log_uniform: [500, 1.0e+6]}
      sigma: {uniform: [0.1, 1.5]}
      paced_mbps: {log_uniform: [0.5, 200]}
      think_time_ms: {log_uniform: [5, 3000]}
  # The scheduler changes the main job of 2% of the hosts a day.
  new_workload:
    weekly_count: 28000
    effect: operations.NewWorkload
    parameters:
      duration_s: {log_uniform: [15, 500]}
      server: {choice: [false, true]}
      ports: {log_integer: [1, 30]}
      peers: {log_integer: [1, 500]}
      outbound_fraction: {choice: [0, 1, {uniform: [0, 1]}]}
      flow_factor: {log_uniform: [0.1, 20]}
      max_load_share: {uniform: [0.05, 0.95]}
      median_bytes: {log_uniform: [300, 2.0e+7]}
      sigma: {uniform: [0.1, 1.8]}
      paced_mbps: {log_uniform: [10, 1.0e+5]}
      think_time_ms: {choice: [0, {log_uniform: [0.1, 300]}]}
  # 1% of the hosts a day.
  tenant_rate_limit:
    weekly_count: 14000
    effect: operations.TenantRateLimit
    parameters:
      duration_s: {log_uniform: [5, 500]}
      services: {integer: [1, 3]}
      inbound: {choice: [false, false, true]}
      flow_mbps: {log_uniform: [2, 2000]}
      queue_delay_ms: {choice: [0, {log_uniform: [0.1, 100]}]}
      loss_rate: {choice: [0, 0, {log_uniform: [0.001, 0.1]}]}
  # One limit in ten covers the whole host.
  host_shaper:
    weekly_count: 1400
    ambiguous: true
    effect: operations.HostShaper
    parameters:
      duration_s: {log_uniform: [10, 600]}
      direction: {choice: [up, up, down, both]}
      rate_factor: {log_uniform: [0.004, 0.5]}
  # Security scanners and tenants: 300 a day of each kind.
  port_scan:
    weekly_count: 2100
    effect: operations.Scan
    parameters:
      duration_s: {log_uniform: [3, 300]}
      scope: region
      targets: {log_integer: [1, 8]}
      ports: {log_integer: [100, 30000]}
      probes_per_second: {log_uniform: [20, 20000]}
      filtered_fraction: {choice: [0, 1, {uniform: [0, 1]}]}
  host_sweep:
    weekly_count: 2100
    effect: operations.Scan
    parameters:
      duration_s: {log_uniform: [3, 300]}
      scope: {choice: [rack, pod, region, fabric]}
      targets: 5000
      ports: {choice: [1, 1, {log_integer: [2, 20]}]}
      probes_per_second: {log_uniform: [20, 20000]}
      filtered_fraction: {choice: [0, 1, {uniform: [0, 1]}]}
  # Backups and image pulls that fill a host's link with few flows: 1% of the hosts a day.
  bulk_copy:
    weekly_count: 14000
    ambiguous: true
    effect: scenario.Effect$Elephants
    parameters:
      duration_s: {log_uniform: [3, 400]}
      direction: {choice: [up, down]}
      sampled_flows: 1
      flows: {log_integer: [1, 64]}
      loss_rate: {log_uniform: [1.0e-6, 5.0e-3]}
  # One in ten collides with others on a link between switches.
  core_bulk_copy:
    weekly_count: 1400
    ambiguous: true
    effect: scenario.Effect$Elephants
    parameters:
      duration_s: {log_uniform: [3, 200]}
      target: {tier: {choice: [rack, rack, spine]}}
      direction: {choice: [up, down]}
      sampled_flows: 1
      flows: {log_integer: [4, 128]}
      loss_rate: {log_uniform: [1.0e-6, 5.0e-3]}
  # 700 large batch stages a day.
  shuffle:
    weekly_count: 5000
    effect: operations.Shuffle
    parameters:
      duration_s: {log_uniform: [5, 200]}
      workers: {log_integer: [4, 48]}
      block_bytes: {log_uniform: [1.0e+6, 2.0e+8]}
      load_share: {choice: [1, {uniform: [0.1, 1]}]}
  # The three kinds of incast: 2.5% of the hosts a day.
  incast:
    weekly_count: 15000
    parameters:
      duration_s: {log_uniform: [1, 200]}
      senders: {log_integer: [8, 1000]}
      block_bytes: {log_uniform: [1.0e+5, 5.0e+7]}
      loss_rate: {log_uniform: [1.0e-4, 0.1]}
  burst_incast:
    weekly_count: 19000
    parameters:
      duration_s: {log_uniform: [2, 300]}
      senders: {log_integer: [8, 1000]}
      block_bytes: {log_uniform: [3.0e+4, 8.0e+6]}
      period_s: {log_uniform: [0.2, 30]}
      duty_cycle: {log_uniform: [0.02, 0.6]}
      loss_rate: {log_uniform: [1.0e-4, 0.1]}
  rack_incast:
    weekly_count: 1000
    parameters:
      duration_s: {log_uniform: [1, 120]}
      block_bytes: {log_uniform: [5.0e+5, 5.0e+7]}
      loss_rate: {log_uniform: [1.0e-4, 0.05]}
  # With the next kind, 1% of the links between switches a day.
  elephants:
    weekly_count: 5000
    parameters:
      duration_s: {log_uniform: [3, 300]}
      target: {tier: {choice: [rack, rack, rack, spine, spine, inter_region]}}
      sampled_flows: {log_integer: [1, 32]}
      loss_rate: {log_uniform: [1.0e-5, 0.02]}
  deep_buffer_elephants:
    weekly_count: 2500
    effect: scenario.Effect$Elephants
    parameters:
      duration_s: {log_uniform: [3, 300]}
      target: {tier: {choice: [host, rack, rack, spine, inter_region]}}
      direction: {choice: [up, down]}
      sampled_flows: {log_integer: [1, 32]}
      flows: 0
      loss_rate: {choice: [0, {log_uniform: [1.0e-6, 1.0e-3]}]}
      queue_delay_ms: {log_uniform: [2, 200]}
  # 1% of the links between switches a week.
  link_drain:
    weekly_count: 1100
    effect: operations.Maintenance
    parameters:
      duration_s: {log_uniform: [10, 600]}
      target: {tier: {choice: [rack, rack, spine]}}
      whole_switch: false
  # Each switch above the racks once a month.
  switch_drain:
    weekly_count: 250
    effect: operations.Maintenance
    parameters:
      duration_s: {log_uniform: [30, 600]}
      target: {tier: {choice: [rack, rack, spine]}}
      whole_switch: true
  # One fabric-wide incident a day.
  surge:
    weekly_count: 7
    parameters:
      duration_s: {log_uniform: [5, 90]}
      factor: {log_uniform: [1.5, 12]}
      slowdown: {log_uniform: [1, 3]}
  # A burst of changes every ten minutes, on top of routing.changes_per_minute.
  route_churn:
    weekly_count: 1000
    parameters:
      duration_s: {log_uniform: [3, 120]}
      scope: {choice: [pod, pod, region]}
      changes_per_minute: {log_uniform: [10, 400]}
  # Export is lost somewhere every ten minutes.
  datagram_loss:
    weekly_count: 1000
    parameters:
      duration_s: {log_uniform: [2, 120]}
      scope: {choice: [rack, rack, pod, fabric]}
      exporter_fraction: {choice: [1, {uniform: [0.1, 1]}]}
      loss_rate: {log_uniform: [0.005, 0.5]}
  # Each exporter restarts about twice a year.
  exporter_reboot:
    weekly_count: 800
    effect: scenario.Effect$ExportLoss
    parameters:
      duration_s: {log_uniform: [2, 300]}
      scope: rack
      exporter_fraction: 1
      loss_rate: 1
      reboot: true
  # 0.1% of the hosts a day.
  conntrack_exhaustion:
    weekly_count: 1400
    effect: operations.ConntrackExhaustion
    parameters:
      duration_s: {log_uniform: [3, 400]}
      drop_rate: {log_uniform: [0.02, 0.95]}
  # One in 200 of 20,000 rule changes a day excludes clients that are in use.
  security_group_change:
    weekly_count: 700
    effect: operations.SecurityGroupChange
    parameters:
      duration_s: {log_uniform: [15, 600]}
      hosts: {log_integer: [1, 20]}
      rack_fraction: {log_uniform: [0.01, 0.7]}
  # Each host's network agent is updated monthly, and one update in 25 loses the table.
  firewall_state_loss:
    weekly_count: 2000
    effect: operations.FirewallStateLoss
    parameters:
      duration_s: {log_uniform: [5, 240]}
      stale_share: {log_uniform: [0.05, 1]}
  # 0.1% of the hosts a day.
  socket_memory_pressure:
    weekly_count: 1400
    effect: operations.SocketMemoryPressure
    parameters:
      duration_s: {log_uniform: [5, 500]}
      window_bytes: {log_uniform: [4000, 1.3e+5]}
  # A rule update empties the flow cache, and first packets queue: 0.25% of the hosts a day.
  virtual_switch_backlog:
    weekly_count: 3500
    effect: operations.ConnectionOverhead
    parameters:
      duration_s: {log_uniform: [2, 200]}
      hosts: {choice: [1, 1, {log_integer: [2, 20]}]}
      includes_clients: false
      delay_ms: {log_uniform: [0.5, 200]}
      sigma: {uniform: [0.3, 1]}
  # One deploy in ten makes the hosts' proxy close connections only after an idle timeout.
  idle_timeout_change:
    weekly_count: 500
    effect: operations.ConnectionOverhead
    parameters:
      duration_s: {log_uniform: [60, 900]}
      hosts: {log_integer: [1, 12]}
      includes_clients: {choice: [false, true]}
      delay_ms: {log_uniform: [100, 10000]}
      sigma: 0
  # A backend hangs and its callers time out together: each of 1,000 services once a week.
  dependency_outage:
    weekly_count: 1000
    effect: operations.FailingRequests
    parameters:
      duration_s: {log_uniform: [5, 300]}
      scope: {choice: [rack, pod, region]}
      hosts: {log_integer: [4, 100]}
      services: {choice: [1, 1, 2, 3]}
      error_share: {log_uniform: [0.05, 1]}
      timeout_ms: {log_uniform: [50, 15000]}
  # Admission control or an open circuit breaker rejects requests at once: 0.5% of the hosts a day.
  load_shedding:
    weekly_count: 7000
    effect: operations.FailingRequests
    parameters:
      duration_s: {log_uniform: [3, 300]}
      scope: host
      hosts: 1
      services: {choice: [1, 1, 2, 64]}
      error_share: {uniform: [0.1, 1]}
      timeout_ms: 0
  # 0.5% of the racks a day; one cap in ten covers a pod.
  power_cap:
    weekly_count: 800
    effect: operations.PowerCap
    parameters:
      duration_s: {log_uniform: [5, 400]}
      scope: {choice: [rack, rack, rack, rack, rack, rack, rack, rack, rack, pod]}
      max_factor: {log_uniform: [1.2, 6]}
  # 100 a day reach a host before they are filtered.
  syn_flood:
    weekly_count: 700
    effect: operations.SynFlood
    parameters:
      duration_s: {log_uniform: [5, 180]}
      gateways: {log_integer: [1, 32]}
      flow_factor: {log_uniform: [1, 100]}
  # Each of 1,000 services once a month, including tests.
  region_failover:
    weekly_count: 250
    effect: operations.RegionFailover
    parameters:
      duration_s: {log_uniform: [30, 600]}
      hosts: {log_integer: [1, 20]}
      flow_factor: {log_uniform: [0.1, 3]}
  # 0.25% of the hosts a day. Switches see the same as when the link delays or drops those flows.
  receive_queue_overload:
    weekly_count: 3500
    ambiguous: true
    effect: operations.ReceiveQueueOverload
    parameters:
      duration_s: {log_uniform: [2, 300]}
      queues: {choice: [4, 8, 16, 32, 64]}
      delay_ms: {log_uniform: [0.2, 20]}
      loss_rate: {choice: [0, {log_uniform: [1.0e-4, 0.1]}]}
