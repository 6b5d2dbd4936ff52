# Alerts for the times when Waveline cannot name a degrading link. Each scrape job named
# waveline* holds the nodes of one cluster, unless its name contains "relay" or "connector".
# Link alarms go to Alertmanager directly. A node that is not ready reports stale cluster metrics, so
# rules on gauges that can both rise and fall exclude it.
groups:
  - name: waveline
    rules:
      - record: instance:waveline_ready:or_down
        expr: >-
          waveline_ready
          or (0 * up{job=~"waveline.*",job!~".*(relay|connector).*"} unless waveline_relay_datagrams_total)
      - alert: WavelineNoMajority
        expr: max by (job) (instance:waveline_ready:or_down) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No analyzer is in a majority, so nothing is published.
      - alert: WavelinePublicationStalled
        expr: time() - max by (job) (waveline_window_end_timestamp_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The latest published window ended more than 60 s ago.
      - alert: WavelineRouteFeedStalled
        expr: time() - max by (job) (waveline_routing_watermark_timestamp_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The routing watermark is more than 30 s old, and windows wait for it.
      - alert: WavelineRouteFeedExpired
        expr: >-
          max by (job, region)
          (waveline_route_feed_expired unless on (job, instance) waveline_ready == 0) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The route feed of {{ or $labels.region "the fabric" }} has expired, so its routes are unknown.
      - alert: WavelineIncompleteWindows
        expr: >-
          max by (job) (rate(waveline_windows_total{status="incomplete"}[2m]))
          > max by (job) (rate(waveline_windows_total{status="complete"}[2m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Most windows are below 95% coverage and cannot raise an alarm.
      - alert: WavelineNoRecords
        expr: max by (job) (waveline_window_records unless on (job, instance) waveline_ready == 0) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Windows are published without any flow record.
      - alert: WavelineFabricUnmonitored
        # Host links need no routes, so the loss of all other links can leave over half.
        expr: >-
          max by (job) (avg_over_time(waveline_monitored_links_ratio[1m])) < 0.8
          and max by (job) (avg_over_time(waveline_monitoring_ok[1m])) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the links can raise an alarm.
      - alert: WavelineMonitoringDegraded
        expr: >-
          max by (job) (avg_over_time(waveline_monitoring_ok[2m])) < 0.5
          and max by (job) (avg_over_time(waveline_monitored_links_ratio[1m])) >= 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Missing or wrong input keeps over 5% of the links from raising an alarm.
      - alert: WavelineDeliveryStalled
        expr: >-
          min by (job, receiver)
          (waveline_delivery_pending_events unless on (job, instance) waveline_ready == 0) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Receiver {{ $labels.receiver }} has not confirmed its notifications.
      - alert: WavelineDrainDidNotHelp
        expr: max by (job) (waveline_drained_links{result="not_helped"} unless on (job, instance) waveline_ready == 0) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} links are drained although their drains did not help."
      - alert: WavelineAdvisoriesOpen
        expr: max by (job) (waveline_open_advisories unless on (job, instance) waveline_ready == 0) > 0
        for: 30m
        labels: {severity: info}
        annotations:
          summary: Advisories have been open for 30 minutes; 'waveline advisories --open' lists them.
      - alert: WavelineNodeNotReady
        expr: instance:waveline_ready:or_down == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Analyzer {{ $labels.instance }} is down, cut off or catching up.
      - alert: WavelineWindowsSkipped
        expr: >-
          max by (job, reason) (waveline_skipped_windows_total)
          > max by (job, reason) (last_over_time(waveline_skipped_windows_total[1d] offset 5m))
        labels: {severity: warning}
        annotations:
          summary: The cluster skips windows to keep up ({{ $labels.reason }}).
      - alert: WavelineMessagesShed
        expr: increase(waveline_messages_total{status="shed"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: One window exceeded the memory of analyzer {{ $labels.instance }}.
      - alert: WavelineDiskLow
        expr: waveline_disk_free_bytes < 512 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Machine {{ $labels.instance }} has less than 512 MiB of free disk.
      - alert: WavelineClockOffset
        expr: max by (job) (waveline_clock_offset_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The analyzers' clocks differ by {{ $value | humanizeDuration }}.
      - alert: WavelineRelayDown
        expr: up{job=~"waveline.*relay.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Relay {{ $labels.instance }} is down.
      - alert: WavelineRelaySilent
        # An embedded relay may be unused, and a restart resets the counter.
        expr: >-
          rate(waveline_relay_datagrams_total[2m]) == 0
          and (max_over_time(waveline_relay_datagrams_total[1d]) > 0 or up{job=~".*relay.*"} offset 2m)
        labels: {severity: warning}
        annotations:
          summary: Relay {{ $labels.instance }} receives no datagrams.
      - alert: WavelineRelayNotAcknowledged
        expr: >-
          rate(waveline_relay_datagrams_total[2m]) > 0
          unless ignoring (status) rate(waveline_relay_messages_total{status="acked"}[2m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The cluster counts none of the datagrams of relay {{ $labels.instance }}.
      - alert: WavelineRelayRefusals
        expr: >-
          sum without (status) (rate(waveline_relay_messages_total{status!="acked"}[5m]))
          > 0.05 * sum without (status) (rate(waveline_relay_messages_total[5m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of the messages of relay {{ $labels.instance }} are late or refused.
      - alert: WavelineRelayDropping
        expr: increase(waveline_relay_dropped_bytes_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The spool of relay {{ $labels.instance }} is full or damaged.
      - alert: WavelineRelayClock
        expr: abs(waveline_relay_clock_error_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The system clock of relay {{ $labels.instance }} disagrees with its exporters.
      - alert: WavelineConnectorDown
        expr: up{job=~"waveline.*connector.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Connector {{ $labels.instance }} does not answer.
      - alert: WavelineRoutesUnknown
        expr: >-
          sum without (state) (waveline_route_connector_switches{state!="known"}) > 0
          unless waveline_route_connector_writer == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Connector {{ $labels.instance }} lacks the routes of {{ $value }} switches.
      - alert: WavelineKafkaLag
        expr: waveline_kafka_connector_lag_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Connector {{ $labels.instance }} is over 30 s behind its topic, or the topic is empty.
      - alert: WavelineKafkaProblem
        expr: waveline_kafka_connector_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Connector {{ $labels.instance }} has a problem with a clock or its state topic; read its /readyz.
      - alert: WavelineCounterQueriesFail
        expr: rate(waveline_counter_connector_failures_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Connector {{ $labels.instance }} cannot read all port counters.
