# promtool test rules waveline.rules.test.yaml
rule_files: [waveline.rules.yaml]
evaluation_interval: 15s
tests:
  # The cluster is healthy for 5 minutes. Then node b stops, and node a loses its majority.
  - interval: 15s
    input_series:
      - {series: 'up{job="waveline",instance="a"}', values: 1x60}
      - {series: 'up{job="waveline",instance="b"}', values: 1x20 0x40}
      - {series: 'waveline_ready{job="waveline",instance="a"}', values: 1x20 0x40}
      - {series: 'waveline_ready{job="waveline",instance="b"}', values: 1x20 stale}
      - {series: 'waveline_window_end_timestamp_seconds{job="waveline",instance="a"}', values: 0+15x20 300x40}
      - {series: 'waveline_routing_watermark_timestamp_seconds{job="waveline",instance="a"}', values: 0+15x20 300x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="WavelineNoMajority"}', value: 1}
          - {labels: '{alertname="WavelinePublicationStalled"}', value: 1}
          - {labels: '{alertname="WavelineRouteFeedStalled"}', value: 1}
          - {labels: '{alertname="WavelineNodeNotReady"}', value: 2}
  # After 5 minutes, every window is incomplete and a receiver stops confirming.
  - interval: 15s
    input_series:
      - {series: 'waveline_windows_total{job="waveline",status="complete"}', values: 0+3x20 60x40}
      - {series: 'waveline_windows_total{job="waveline",status="incomplete"}', values: 0x20 3+3x40}
      - {series: 'waveline_delivery_pending_events{job="waveline",receiver="pager"}', values: 0x20 1x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="WavelineIncompleteWindows"}', value: 1}
          - {labels: '{alertname="WavelineDeliveryStalled"}', value: 1}
  # After 5 minutes, a clock steps by 20 s.
  - interval: 1m
    input_series:
      - {series: 'waveline_clock_offset_seconds{job="waveline",instance="a"}', values: 0.01x5 20x10}
      - {series: 'waveline_clock_offset_seconds{job="waveline",instance="b"}', values: 0.01x5 20x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="WavelineClockOffset"}', value: 1}]
  # An advisory opens after 5 minutes and stays open.
  - interval: 1m
    input_series:
      - {series: 'waveline_open_advisories{job="waveline"}', values: 0x5 1x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="WavelineAdvisoriesOpen"}', value: 1}]
  # After 5 minutes, a drain turns out not to have helped.
  - interval: 1m
    input_series:
      - {series: 'waveline_drained_links{job="waveline",result="recovered"}', values: 1x15}
      - {series: 'waveline_drained_links{job="waveline",result="not_helped"}', values: 0x5 1x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="WavelineDrainDidNotHelp"}', value: 1}]
  # Three relays are healthy for 5 minutes. Then a stops, b receives nothing, and r has a wrong clock.
  - interval: 15s
    input_series:
      - {series: 'up{job="waveline-relay",instance="a"}', values: 1x20 0x40}
      - {series: 'up{job="waveline-edge",instance="b"}', values: 1x60}
      - {series: 'waveline_relay_datagrams_total{job="waveline-edge",instance="b"}', values: 0+9x20 180x40}
      - {series: 'waveline_relay_messages_total{job="waveline-edge",instance="b",status="acked"}', values: 0+9x20 180x40}
      - {series: 'up{job="waveline-relay",instance="r"}', values: 1x60}
      - {series: 'waveline_relay_datagrams_total{job="waveline-relay",instance="r"}', values: 0+9x60}
      - {series: 'waveline_relay_messages_total{job="waveline-relay",instance="r",status="acked"}', values: 0+9x20 180x40}
      - {series: 'waveline_relay_messages_total{job="waveline-relay",instance="r",status="clock_offset"}', values: 0x20 9+9x40}
      - {series: 'waveline_relay_dropped_bytes_total{job="waveline-relay",instance="r"}', values: 0x20 9+9x40}
      - {series: 'waveline_relay_clock_error_seconds{job="waveline-relay",instance="r"}', values: 0x20 -60x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="WavelineRelayDown"}', value: 1}
          - {labels: '{alertname="WavelineRelaySilent"}', value: 1}
          - {labels: '{alertname="WavelineRelayNotAcknowledged"}', value: 1}
          - {labels: '{alertname="WavelineRelayRefusals"}', value: 1}
          - {labels: '{alertname="WavelineRelayDropping"}', value: 1}
          - {labels: '{alertname="WavelineRelayClock"}', value: 1}
  # After 5 minutes, one cluster loses its routes and another a tenth of its hosts.
  - interval: 15s
    input_series:
      - {series: 'waveline_monitored_links_ratio{job="waveline",instance="a"}', values: 0.98x20 0x40}
      - {series: 'waveline_monitoring_ok{job="waveline",instance="a"}', values: 1x20 0x40}
      - {series: 'waveline_monitored_links_ratio{job="waveline-west",instance="a"}', values: 0.98x20 0.9x40}
      - {series: 'waveline_monitoring_ok{job="waveline-west",instance="a"}', values: 1x20 0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="WavelineFabricUnmonitored"}', value: 1}
          - {labels: '{alertname="WavelineMonitoringDegraded"}', value: 1}
  # Node b is cut off, and its gauges keep the values that they had then.
  - interval: 1m
    input_series:
      - {series: 'waveline_ready{job="waveline",instance="a"}', values: 1x40}
      - {series: 'waveline_ready{job="waveline",instance="b"}', values: 0x40}
      - {series: 'waveline_delivery_pending_events{job="waveline",instance="a",receiver="pager"}', values: 1x40}
      - {series: 'waveline_delivery_pending_events{job="waveline",instance="b",receiver="pager"}', values: 0x40}
      - {series: 'waveline_window_records{job="waveline",instance="a"}', values: 0x40}
      - {series: 'waveline_window_records{job="waveline",instance="b"}', values: 900x40}
      - {series: 'waveline_open_advisories{job="waveline",instance="a"}', values: 0x40}
      - {series: 'waveline_open_advisories{job="waveline",instance="b"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="WavelineDeliveryStalled"}', value: 1}
          - {labels: '{alertname="WavelineNoRecords"}', value: 1}
          - {labels: '{alertname="WavelineNodeNotReady"}', value: 1}
  # Relay a never receives anything, and embedded relay b nothing after a restart. Embedded relay c is unused.
  - interval: 15s
    input_series:
      - {series: 'up{job="waveline-relay",instance="a"}', values: 1x60}
      - {series: 'waveline_relay_datagrams_total{job="waveline-relay",instance="a"}', values: 0x60}
      - {series: 'waveline_relay_datagrams_total{job="waveline",instance="b"}', values: 0+9x20 0x40}
      - {series: 'waveline_relay_datagrams_total{job="waveline",instance="c"}', values: 0x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="WavelineRelaySilent"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="a"}', value: 1}, {labels: '{instance="b"}', value: 1}]
  # The feed of one region expires after 5 minutes, and the region is put into maintenance after 10.
  - interval: 15s
    input_series:
      - {series: 'waveline_route_feed_expired{job="waveline",instance="a",region="r2"}', values: 0x20 1x20 0x20}
    alert_rule_test:
      - {alertname: WavelineRouteFeedExpired, eval_time: 5m, exp_alerts: []}
      - alertname: WavelineRouteFeedExpired
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: waveline, region: r2, severity: critical}
            exp_annotations: {summary: "The route feed of r2 has expired, so its routes are unknown."}
      - {alertname: WavelineRouteFeedExpired, eval_time: 12m, exp_alerts: []}
  # Each connector has one problem, and their job is not taken for a cluster without a majority.
  - interval: 15s
    input_series:
      - {series: 'up{job="waveline-connector",instance="a"}', values: 0x40}
      - {series: 'waveline_route_connector_switches{instance="b",state="disconnected"}', values: 2x40}
      - {series: 'waveline_route_connector_switches{instance="c",state="known"}', values: 9x40}
      - {series: 'waveline_route_connector_writer{instance="b"}', values: 1x40}
      - {series: 'waveline_route_connector_switches{instance="standby",state="disconnected"}', values: 2x40}
      - {series: 'waveline_route_connector_writer{instance="standby"}', values: 0x40}
      - {series: 'waveline_kafka_connector_lag_seconds{instance="d"}', values: 0+15x40}
      - {series: 'waveline_kafka_connector_ready{instance="f"}', values: 0x40}
      - {series: 'waveline_counter_connector_failures_total{instance="e"}', values: 0+1x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="WavelineConnectorDown",instance="a"}', value: 1}
          - {labels: '{alertname="WavelineRoutesUnknown",instance="b"}', value: 1}
          - {labels: '{alertname="WavelineKafkaLag",instance="d"}', value: 1}
          - {labels: '{alertname="WavelineKafkaProblem",instance="f"}', value: 1}
          - {labels: '{alertname="WavelineCounterQueriesFail",instance="e"}', value: 1}
