openapi: 3.1.0
info:
  title: Waveline
  version: "1"
  description: >-
    Every node serves the same API. Times are Unix milliseconds. A response of type
    application/x-ndjson has one JSON object per line, and its schema describes one line.
    Fields without a value are left out. With credentials, GET needs the read token and any other
    method the write token.
security: [{}, {bearer: []}, {basic: []}]
paths:
  /healthz:
    get:
      summary: Answers while the event loop runs.
      security: []
      responses:
        "200": {description: The node is alive.}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      summary: Answers 200 while the node is caught up and in a majority.
      security: []
      responses:
        "200": {description: The node is ready.}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Prometheus metrics.
      responses:
        "200": {description: The Prometheus text format.}
  /openapi.yaml:
    get:
      summary: This document.
      responses:
        "200": {description: OpenAPI as YAML.}
  /api/v1/windows:
    get:
      summary: Published windows, in order.
      parameters:
        - {name: from_ms, in: query, description: The earliest start_ms., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 1000}}
      responses:
        "200":
          description: Window lines.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Window"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/windows/{start_ms}:
    get:
      summary: The whole verdict of one of the latest 720 windows.
      parameters:
        - {name: start_ms, in: path, required: true, description: A window's start or "latest"., schema: {type: string}}
      responses:
        "200":
          description: The verdict.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/windows/{start_ms}/verify:
    post:
      summary: Recomputes a window on this node from its segments, and compares the digests.
      parameters:
        - {name: start_ms, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: The comparison.
          content:
            application/json:
              schema:
                type: object
                required: [start_ms, status]
                properties:
                  start_ms: {type: integer}
                  status: {enum: [match, mismatch, not_retained, unavailable]}
                  published_digest: {type: string}
                  computed_digest: {type: string}
                  reason: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/alarms:
    get:
      summary: The alarm feed, in order of offset.
      parameters:
        - {name: after, in: query, description: Only events with a higher offset., schema: {type: integer, default: 0}}
        - {name: limit, in: query, description: No limit by default., schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/AlarmEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/alarms/open:
    get:
      summary: The raised events that are not superseded, ordered by link.
      responses:
        "200": {$ref: "#/components/responses/AlarmEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/links:
    get:
      summary: Links whose id, or the name of one of whose devices, contains a text.
      parameters:
        - {name: query, in: query, required: true, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 20}}
      responses:
        "200":
          description: Links, an exact match of the id first.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Link"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/links/{id}:
    get:
      summary: A link's position, open alarm and explanation.
      parameters:
        - {$ref: "#/components/parameters/LinkId"}
        - {name: window_ms, in: query, description: The start of the window to explain; the latest by default., schema: {type: integer}}
      responses:
        "200":
          description: The link's state.
          content:
            application/json:
              schema:
                type: object
                required: [link]
                properties:
                  link: {$ref: "#/components/schemas/Link"}
                  open_alarm: {$ref: "#/components/schemas/AlarmEvent"}
                  routed: {type: boolean, description: Whether routes forward over the link in the latest window.}
                  safe_to_drain: {type: boolean, description: Given the latest routes and the other open alarms.}
                  window: {$ref: "#/components/schemas/Window"}
                  explanation: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/links/{id}/alarms:
    get:
      summary: One link's whole feed.
      parameters: [{$ref: "#/components/parameters/LinkId"}]
      responses:
        "200": {$ref: "#/components/responses/AlarmEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/links/{id}/supersede:
    post:
      summary: Supersedes the link's open alarm with the reason "operator".
      parameters: [{$ref: "#/components/parameters/LinkId"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [comment]
              properties:
                comment: {type: string, minLength: 1, maxLength: 2000}
                sequence: {type: integer, description: The alarm to supersede. With it the request is safe to repeat.}
      responses:
        "200":
          description: The new event.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlarmEvent"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/devices/{name}:
    get:
      summary: A device and its links.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The device.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  role: {type: string}
                  region: {type: string}
                  tier: {type: integer}
                  address: {type: string}
                  links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/trace:
    get:
      summary: The data path and the ACK path of a flow.
      parameters:
        - {name: source, in: query, required: true, description: A host's name or address., schema: {type: string}}
        - {name: destination, in: query, required: true, description: A host's name or address., schema: {type: string}}
        - {name: source_port, in: query, required: true, schema: {type: integer}}
        - {name: destination_port, in: query, required: true, schema: {type: integer}}
        - {name: protocol, in: query, schema: {type: integer, default: 6}}
        - {name: time_ms, in: query, description: By default the latest time with complete routes., schema: {type: integer}}
      responses:
        "200":
          description: Both paths.
          content:
            application/json:
              schema:
                type: object
                properties:
                  time_ms: {type: integer}
                  data: {$ref: "#/components/schemas/Path"}
                  ack: {$ref: "#/components/schemas/Path"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/routes:
    post:
      summary: Commits route updates up to a watermark, all or none.
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {type: object, description: Lines as in routes.jsonl. The last must be a watermark.}
          application/vnd.waveline.route-batch: {}
      responses:
        "200":
          description: The batch is committed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  routing_watermark_ms: {type: integer}
                  update_count: {type: integer}
                  ignored_update_count: {type: integer, description: Updates at or before the previous watermark.}
                  unknown_devices: {type: array, maxItems: 10, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/topology:
    get:
      summary: The topology of the next window, and any scheduled after it.
      responses:
        "200": {$ref: "#/components/responses/TopologyVersions"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Replaces the topology.
      parameters: [{$ref: "#/components/parameters/FromMs"}]
      requestBody:
        required: true
        content:
          multipart/form-data:
            schema:
              type: object
              required: [devices, links]
              properties:
                devices: {contentMediaType: text/csv}
                links: {contentMediaType: text/csv}
      responses:
        "200": {$ref: "#/components/responses/TopologyVersions"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/settings:
    get:
      summary: The analysis settings.
      parameters: [{$ref: "#/components/parameters/FromMs"}]
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Replaces the analysis settings. An absent key takes its default.
      parameters: [{$ref: "#/components/parameters/FromMs"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster:
    get:
      summary: Members, leader and progress.
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/node:
    get:
      summary: The health of the node that answers.
      responses:
        "200":
          description: The node's counters.
          content:
            application/json:
              schema:
                type: object
                properties:
                  node_id: {type: integer}
                  applied_index: {type: integer}
                  peer_connection_count: {type: integer}
                  blob_bytes: {type: integer}
                  blobs_complete: {type: boolean}
                  pipeline: {type: object, additionalProperties: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/members:
    post:
      summary: Adds a running analyzer, or updates a member's zone and addresses.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: {type: integer, minimum: 0, maximum: 9999}
                host: {type: string}
                zone: {type: string}
                http_port: {type: integer}
                ingest_port: {type: integer}
                peer_port: {type: integer}
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/members/{id}:
    delete:
      summary: Removes a member for good.
      parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic, description: Any user name; the password is the token.}
  parameters:
    LinkId: {name: id, in: path, required: true, schema: {type: string}}
    FromMs:
      name: from_ms
      in: query
      description: A time in the first window concerned. By default, and at the earliest, the next window.
      schema: {type: integer}
  responses:
    Error:
      description: >-
        400 invalid request, 401 no valid token, 403 not allowed, 404 unknown or no longer retained,
        409 conflict with the cluster's state, 413 too large, 503 repeat later or on another node.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
    AlarmEvents:
      description: Alarm events.
      content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/AlarmEvent"}}}
    Settings:
      description: The settings.
      content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
    TopologyVersions:
      description: The versions, in order.
      content:
        application/json:
          schema:
            type: object
            properties:
              versions:
                type: array
                items:
                  type: object
                  properties:
                    from_ms: {type: integer}
                    digest: {type: string}
                    switch_count: {type: integer}
                    host_count: {type: integer}
                    link_count: {type: integer}
                    region_count: {type: integer}
    Cluster:
      description: The cluster as the answering node sees it.
      content:
        application/json:
          schema:
            type: object
            properties:
              cluster_id: {type: string}
              node_id: {type: integer}
              leader_id: {type: integer}
              term: {type: integer}
              majority_size: {type: integer}
              attempt: {type: integer}
              has_topology: {type: boolean}
              routing_watermark_ms: {type: integer}
              first_window_start_ms: {type: integer}
              last_window: {$ref: "#/components/schemas/Window"}
              open_alarm_count: {type: integer}
              last_alarm_offset: {type: integer}
              senders: {type: array, items: {type: string}}
              nodes:
                type: array
                items:
                  type: object
                  properties:
                    id: {type: integer}
                    zone: {type: string}
                    http_url: {type: string}
                    ingest_address: {type: string}
                    peer_address: {type: string}
                    voter: {type: boolean}
                    alive: {type: boolean}
  schemas:
    Window:
      type: object
      required: [start_ms, end_ms, status, coverage, record_count, digest, published_ms]
      properties:
        start_ms: {type: integer}
        end_ms: {type: integer}
        status: {enum: [complete, incomplete]}
        coverage: {type: number}
        record_count: {type: integer}
        digest: {type: string}
        findings:
          type: object
          description: Results weaker than an alarm, as lists named suspects, congestion, switches and services.
        published_ms: {type: integer}
    Evidence:
      type: object
      required: [flows, outlier_flows, expected_outlier_flows]
      properties:
        flows: {type: integer}
        outlier_flows: {type: integer}
        expected_outlier_flows: {type: number}
    AlarmEvent:
      type: object
      required: [link, sequence, type, window, coverage, evidence, offset, published_ms]
      properties:
        link: {type: string}
        sequence: {type: integer}
        type: {enum: [raised, superseded]}
        supersedes: {type: integer}
        reason: {enum: [recovered, drained, relocalized, operator]}
        window: {type: object, properties: {start_ms: {type: integer}, end_ms: {type: integer}}}
        coverage: {type: number}
        evidence: {$ref: "#/components/schemas/Evidence"}
        safe_to_drain: {type: boolean}
        comment: {type: string}
        offset: {type: integer}
        published_ms: {type: integer}
    Verdict:
      type: object
      properties:
        window: {$ref: "#/components/schemas/Window"}
        alarm_changes: {type: array, items: {type: object}}
        details:
          type: object
          properties:
            links: {type: array, items: {$ref: "#/components/schemas/Explanation"}}
            diagnostics: {type: object, description: Why records could not be scored or traced.}
        exporters: {type: object, description: "Counts and lists of lossy, silent, unknown and never seen exporters."}
    Explanation:
      type: object
      properties:
        link: {type: string}
        status: {enum: [alarm, suspect, congested, explained, watched]}
        reason: {type: string}
        score: {type: number}
        direction: {type: string}
        evidence: {$ref: "#/components/schemas/Evidence"}
        safe_to_drain: {type: boolean}
        utilization: {type: number}
        coverage: {type: number}
        history: {type: array, description: Observed and expected outliers in the latest windows., items: {type: object}}
        sample_flows: {type: array, description: Slow flows with their paths., items: {type: object}}
        alternatives: {type: array, description: The competing causes and why they lost or won., items: {type: object}}
    Link:
      type: object
      properties:
        id: {type: string}
        speed_gbps: {type: number}
        a: {$ref: "#/components/schemas/LinkEnd"}
        b: {$ref: "#/components/schemas/LinkEnd"}
    LinkEnd:
      type: object
      properties:
        device: {type: string}
        ifindex: {type: integer}
        role: {type: string}
        region: {type: string}
        tier: {type: integer, description: Hops to the nearest host.}
    Path:
      type: object
      properties:
        status: {enum: [exact, opaque, opaque_changed, ambiguous, untraceable]}
        hops:
          type: array
          description: For each hop, the links that the flow may have used.
          items:
            type: array
            items:
              type: object
              properties:
                link: {type: string}
                from_device: {type: string}
                from_ifindex: {type: integer}
                to_device: {type: string}
                to_ifindex: {type: integer}
                probability: {type: number}
    Settings:
      type: object
      properties:
        convergence_bound_ms: {type: integer}
        clock_bound_ms: {type: integer}
        routing_lookback_ms: {type: integer}
        silent_exporter_timeout_ms: {type: integer}
