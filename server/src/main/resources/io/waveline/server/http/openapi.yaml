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
      summary: Answers 200 while the node is caught up and in a majority, once it has verified its raw records after its start.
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
                  status: {enum: [match, mismatch, not_retained, other_version, unavailable]}
                  published_digest: {type: string}
                  computed_digest: {type: string}
                  reason: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/timings:
    get:
      summary: The stage times of the latest 720 windows, and of the 60 slowest of the day before them.
      parameters:
        - {name: from_ms, in: query, description: The earliest start_ms., schema: {type: integer}}
        - {name: to_ms, in: query, description: Windows start before this time., schema: {type: integer}}
        - {name: slowest, in: query, description: Orders by descending delay instead of by start., schema: {type: boolean, default: false}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 1000}}
      responses:
        "200":
          description: One line for each window.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [start_ms, attempt, localizer_id, watermark_time_ms, delay_ms, step_ms, owner_work_ms, stages]
                properties:
                  start_ms: {type: integer}
                  attempt: {type: integer}
                  localizer_id: {type: integer}
                  watermark_time_ms: {type: integer, description: The localizer's Unix time at which the first stage began.}
                  delay_ms: {type: integer, description: The sum of the stages.}
                  step_ms: {type: integer, description: The time in which no other window's step could run; 0 for a window without analysis.}
                  owner_work_ms: {type: integer, description: The time that the busiest owner's cores needed for the records; 0 if unknown.}
                  busiest_owner_id: {type: integer}
                  stages:
                    type: array
                    description: Consecutive. Later releases may add, rename or omit stages.
                    items:
                      type: object
                      required: [name, duration_ms]
                      properties:
                        name: {type: string}
                        duration_ms: {type: integer}
                        waited_for: {type: string}
                        half_done_ms: {type: integer}
                        ninety_percent_done_ms: {type: integer}
                        byte_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/alarms:
    get:
      summary: The alarm feed, in order of offset.
      parameters:
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Skip"}
        - {$ref: "#/components/parameters/FeedLimit"}
        - {$ref: "#/components/parameters/Describe"}
      responses:
        "200": {$ref: "#/components/responses/AlarmEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/alarms/open:
    get:
      summary: The raised events that are not superseded, ordered by link.
      parameters: [{$ref: "#/components/parameters/Describe"}, {$ref: "#/components/parameters/OpenAt"}]
      responses:
        "200": {$ref: "#/components/responses/AlarmEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/alarms/restores:
    get:
      summary: One event for each restore of a backup, oldest first.
      responses:
        "200": {$ref: "#/components/responses/RestoreEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/advisories:
    get:
      summary: The advisory feed, in order of offset.
      parameters:
        - {$ref: "#/components/parameters/After"}
        - {$ref: "#/components/parameters/Skip"}
        - {$ref: "#/components/parameters/FeedLimit"}
        - {$ref: "#/components/parameters/Describe"}
      responses:
        "200": {$ref: "#/components/responses/AdvisoryEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/advisories/open:
    get:
      summary: The raised advisories that are not superseded, oldest first.
      parameters: [{$ref: "#/components/parameters/Describe"}, {$ref: "#/components/parameters/OpenAt"}]
      responses:
        "200": {$ref: "#/components/responses/AdvisoryEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/advisories/restores:
    get:
      summary: One event for each restore of a backup, oldest first.
      responses:
        "200": {$ref: "#/components/responses/RestoreEvents"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/links:
    get:
      summary: Finds links by id or interface name, by the name, address or prefix of a device, or by a device and its port.
      parameters:
        - {name: query, in: query, description: Any part of the text; case is ignored. Required without id., schema: {type: string}}
        - {name: id, in: query, description: Selects links by their exact ids instead. They have no health., schema: {type: array, items: {type: string}}}
        - {$ref: "#/components/parameters/SearchLimit"}
        - {$ref: "#/components/parameters/Time"}
      responses:
        "200":
          description: Links, exact matches first.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Link"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/links/{id}:
    get:
      summary: A link's position, state, open alarm and advisories, and explanation.
      parameters:
        - {$ref: "#/components/parameters/LinkId"}
        - {$ref: "#/components/parameters/Time"}
        - {name: window_ms, in: query, description: "Like time_ms, for a published window only.", schema: {type: integer}}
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
                  safe_to_drain: {type: boolean, description: "Given the latest routes, loads, alarms, advisories and granted drains. Absent if the routes or loads are unknown."}
                  drain_reason: {type: string}
                  evidence_expired: {type: boolean, description: Whether the window is too old to have an explanation.}
                  detectable_loss: {type: number, description: "The smallest loss in either direction that would be named within 120 s. Absent if none up to 0.2 would be, or without a recent estimate."}
                  detectable_loss_max_age_s: {type: integer, description: "How long before `window` that loss may have been estimated: 0 on a fabric of up to 4,096 links, and 55 to 110 on a larger one."}
                  open_advisories: {type: array, items: {$ref: "#/components/schemas/AdvisoryEvent"}}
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
                mute_minutes: {type: integer, minimum: 1, maximum: 10080, default: 60, description: "After this time the alarm is raised again, unless the link has recovered or is drained."}
      responses:
        "200":
          description: The new event.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlarmEvent"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/maintenance:
    get:
      summary: The scheduled and active periods of maintenance, and those that ended in the last day.
      responses:
        "200":
          description: The periods in the order of their creation. The body is a dataset's maintenance.jsonl.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Maintenance"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Starts or schedules the maintenance of a link, a device or a region.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Needs exactly one of link, device and region, and exactly one of end_ms and duration_ms.
              required: [reason]
              additionalProperties: false
              properties:
                id: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$", description: With it the request is safe to repeat. A repeat returns the stored period and does not change its times.}
                link: {type: string}
                device: {type: string}
                region: {type: string}
                reason: {type: string, minLength: 1, maxLength: 1000}
                start_ms: {type: integer, description: The default is the first window that is not yet published.}
                end_ms: {type: integer}
                duration_ms: {type: integer, minimum: 1, maximum: 7776000000, description: "Counts from now, or from start_ms if that is later."}
      responses:
        "200":
          description: The stored period.
          content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/maintenance/{id}:
    delete:
      summary: Ends a maintenance early, or cancels a scheduled one. The request is safe to repeat.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The period with its new end.
          content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/drains:
    get:
      summary: The present state of up to 5,000 recent drains.
      parameters:
        - {name: after, in: query, description: Only drains that have changed since this offset., schema: {type: integer, default: 0}}
        - {name: link, in: query, description: Only the drains that were requested for this link id., schema: {type: string}}
        - {name: open, in: query, description: "Only pending, granted, drained and returned ones.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The drains in order of offset.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Drain"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Asks for a grant to drain a link, and waits up to 25 s for the decision. After a 503, repeat it with the same id.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [link, reason]
              additionalProperties: false
              properties:
                id: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$", description: With it the request is safe to repeat. A refused id stays refused.}
                link: {type: string}
                reason: {type: string, minLength: 1, maxLength: 1000}
      responses:
        "200":
          description: The link may be drained until expires_ms, or has been drained.
          content: {application/json: {schema: {$ref: "#/components/schemas/Drain"}}}
        "409":
          description: The link must not be drained. If the request was recorded, the body also has the fields of its Drain.
          content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/drains/{id}:
    get:
      summary: One drain.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Its present state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Drain"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Releases an open drain, or the valid grant of an ended one, so that later requests no longer count it. The request is safe to repeat.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The ended drain.
          content: {application/json: {schema: {$ref: "#/components/schemas/Drain"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/drain-budget:
    get:
      summary: The most grants in any hour for each region, and those that are used.
      responses:
        "200":
          description: The budget.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainBudget"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Replaces the budget. An outdated revision gets 409, unless the request is a repeat.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DrainBudget"}}}
      responses:
        "200":
          description: The new budget.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainBudget"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/devices:
    get:
      summary: Finds devices by name or address.
      parameters: [{$ref: "#/components/parameters/Query"}, {$ref: "#/components/parameters/SearchLimit"}, {$ref: "#/components/parameters/Time"}]
      responses:
        "200":
          description: Devices without their links, exact matches first.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Device"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/devices/{name}:
    get:
      summary: A device and its links, each with its state.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/Time"}]
      responses:
        "200":
          description: The device.
          content: {application/json: {schema: {$ref: "#/components/schemas/Device"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/devices/{name}/pod:
    get:
      summary: The switches of the device's pod, or of its region's core, each with its state.
      parameters: [{name: name, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/Time"}]
      responses:
        "200":
          description: The pod.
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: {type: string}
                  region: {type: string}
                  core: {type: boolean}
                  switches: {type: array, items: {$ref: "#/components/schemas/Device"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/paths:
    get:
      summary: Each link on any path between two hosts, in either direction, with its state.
      parameters: [{$ref: "#/components/parameters/Source"}, {$ref: "#/components/parameters/Destination"}, {$ref: "#/components/parameters/Time"}]
      responses:
        "200":
          description: The links, ordered by hop.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/PathLink"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/paths/report:
    get:
      summary: The same links, and whether the network impaired the traffic between the hosts.
      parameters: [{$ref: "#/components/parameters/Source"}, {$ref: "#/components/parameters/Destination"}, {$ref: "#/components/parameters/Time"}]
      responses:
        "200":
          description: The report.
          content: {application/json: {schema: {$ref: "#/components/schemas/PathReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/overview:
    get:
      summary: The open alarms and advisories, ranked, grouped and counted by pod.
      parameters: [{$ref: "#/components/parameters/Time"}]
      responses:
        "200":
          description: The overview.
          content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/history:
    get:
      summary: The span of time for which link states, topologies and routes are kept.
      responses:
        "200":
          description: The half-open span, and the disk space of its archive on each node.
          content:
            application/json:
              schema: {type: object, properties: {from_ms: {type: integer}, to_ms: {type: integer}, archive_bytes: {type: integer}}}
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
      parameters:
        - {name: region, in: query, description: The regions for which the watermark holds; by default all., schema: {type: array, items: {type: string}}}
        - {name: writer, in: query, description: Names the sender of a numbered request., schema: {type: string, minLength: 1, maxLength: 64}}
        - {name: epoch, in: query, description: The fencing token of a numbered request., schema: {type: integer, minimum: 0}}
        - {name: sequence, in: query, description: "1 takes over, and 0 only asks for the present writer.", schema: {type: integer, minimum: 0}}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {type: object, description: Lines as in routes.jsonl. The last must be a watermark.}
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
                  late_update_count: {type: integer, description: Updates at or before the previous watermark. New ones take effect after it.}
                  other_vrf_update_count: {type: integer}
                  unknown_devices: {type: array, maxItems: 10, items: {type: string}}
        "409":
          description: A numbered request is neither a takeover nor the writer's next one.
          content:
            application/json:
              schema:
                type: object
                properties:
                  error: {type: string}
                  epoch: {type: integer, description: A takeover needs the next one.}
                  sequence: {type: integer, description: Rises with each committed request; 0 without a writer.}
                  watermark_ms: {type: integer, description: Absent before the first watermark.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/topology/content:
    get:
      summary: The topology of the next window, or of a past or scheduled time, in an internal encoding. `waveline topology export` turns it into CSV files.
      parameters: [{$ref: "#/components/parameters/FromMs"}]
      responses:
        "200":
          description: The compressed topology.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/topology:
    get:
      summary: The topology of the next window, and any scheduled after it.
      responses:
        "200": {$ref: "#/components/responses/TopologyVersions"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Replaces the topology.
      parameters: [{$ref: "#/components/parameters/Revision"}, {$ref: "#/components/parameters/FromMs"}]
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
      summary: The analysis settings of the next window, or of a past or scheduled time.
      parameters: [{$ref: "#/components/parameters/FromMs"}]
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Replaces the analysis settings. An absent key takes its default.
      parameters: [{$ref: "#/components/parameters/Revision"}, {$ref: "#/components/parameters/FromMs"}]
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
  /api/v1/cluster/init:
    post:
      summary: Founds a new cluster if all members have empty data directories. Repeat it while the status is 503.
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/monitoring:
    get:
      summary: The share of the links that can raise an alarm now, and why the others cannot.
      parameters: [{$ref: "#/components/parameters/Time"}]
      responses:
        "200":
          description: The monitoring status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Monitoring"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/backup/state:
    get:
      summary: The snapshot with which "waveline backup" begins.
      responses:
        "200":
          description: An internal format.
          content: {application/octet-stream: {}}
  /api/v1/backup/blobs/{hash}:
    get:
      summary: A blob that the snapshot names.
      parameters: [{name: hash, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: An internal format.
          content: {application/octet-stream: {}}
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
                  analysis_version: {type: integer, description: The version of its build.}
                  applied_index: {type: integer}
                  peer_connection_count: {type: integer}
                  blob_bytes: {type: integer}
                  blobs_complete: {type: boolean}
                  pipeline: {type: object, additionalProperties: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/node/verify:
    post:
      summary: Has the answering node read all its stored copies. It answers 503 while it repairs damaged ones, and 409 if it cannot.
      parameters:
        - name: request_id
          in: query
          required: true
          description: A random number. Repeat the request with it until the result is true; another number reads the files again.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: Whether all copies have been found intact, or repaired, since the first request with this id.
          content: {application/json: {schema: {type: object, properties: {verified: {type: boolean}}}}}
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
    After: {name: after, in: query, description: "Only events with a higher offset. If a restore has lost this offset, the first line is its RestoreEvent.", schema: {type: integer, default: 0}}
    Skip: {name: skip, in: query, description: Leaves out this many events from the start of the feed., schema: {type: integer, default: 0}}
    FeedLimit: {name: limit, in: query, description: No limit by default., schema: {type: integer, minimum: 0}}
    OpenAt: {name: time_ms, in: query, description: "Selects the events that were open after the window with this time, however old, in order of offset. A time up to 30 s after the latest window means the present, and a later one gets 404. window_ms is a synonym, but gets 404 for every window that is not published.", schema: {type: integer}}
    Time:
      name: time_ms
      in: query
      description: >-
        The response describes the window with this time, in its topology and without drain advice. A time
        outside the span of /api/v1/history gets 404, but the 30 s after it stand for the present, which is the default.
      schema: {type: integer}
    Source: {name: source, in: query, required: true, description: "A host's name or address, alone, with a port or in a URL. A name stands for all addresses of the host.", schema: {type: string}}
    Destination: {name: destination, in: query, required: true, description: Like source., schema: {type: string}}
    Describe:
      name: describe
      in: query
      description: Adds headline, locations, url and precision to each event, and leaves out explanation.
      schema: {type: boolean, default: false}
    Query: {name: query, in: query, required: true, description: Any part of the text; case is ignored., schema: {type: string}}
    SearchLimit: {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 20}}
    LinkId: {name: id, in: path, required: true, schema: {type: string}}
    Revision:
      name: revision
      in: query
      required: true
      description: The revision from GET /api/v1/topology. Without it the status is 428, and with an outdated one 409.
      schema: {type: integer, minimum: 0}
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
    RestoreEvents:
      description: Restore events.
      content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/RestoreEvent"}}}
    AdvisoryEvents:
      description: Advisory events.
      content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/AdvisoryEvent"}}}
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
              revision: {type: integer, description: Rises with each change of the topology or the settings.}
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
              monitoring: {$ref: "#/components/schemas/Monitoring"}
              replay: {type: boolean, description: "Whether window times are those of a dataset, and do not follow the clock."}
              region_watermarks_ms: {type: object, additionalProperties: {type: integer}}
              expired_route_feeds:
                type: array
                description: The route feeds that windows no longer wait for. The routes of their switches are unknown.
                items:
                  type: object
                  properties:
                    region: {type: string, description: Empty for the feed of the whole fabric.}
                    watermark_ms: {type: integer, description: Absent if the region has never had a feed.}
                    in_maintenance: {type: boolean}
              attempt: {type: integer}
              has_topology: {type: boolean}
              routing_watermark_ms: {type: integer}
              first_window_start_ms: {type: integer}
              last_window: {$ref: "#/components/schemas/Window"}
              headroom:
                type: object
                description: Means over up to 12 of the latest analyzed windows. Absent if none has stage times.
                required: [ratio, step_ms, owner_work_ms, delay_ms, window_count]
                properties:
                  ratio: {type: number, description: The share of 5 s that the larger of step_ms and owner_work_ms leaves. It is negative if the cluster falls behind.}
                  step_ms: {type: integer}
                  owner_work_ms: {type: integer}
                  delay_ms: {type: integer}
                  window_count: {type: integer}
              last_skip:
                type: object
                description: The latest span of skipped windows. A span of under a minute is listed for about an hour.
                properties:
                  start_ms: {type: integer}
                  end_ms: {type: integer}
                  reason: {type: string, enum: [backlog, overload]}
              open_alarm_count: {type: integer}
              last_alarm_offset: {type: integer}
              alarm_event_count: {type: integer}
              maintenance:
                type: array
                description: The periods of maintenance of the latest and of the next window, without their state.
                items: {$ref: "#/components/schemas/Maintenance"}
              muted_links:
                type: array
                description: Links that have not recovered since an operator closed their alarm.
                items:
                  type: object
                  properties: {link: {type: string}, sequence: {type: integer}, comment: {type: string}, until_ms: {type: integer}}
              analysis_version: {type: integer, description: The active version.}
              advisory_event_count: {type: integer}
              open_advisory_count: {type: integer}
              last_advisory_offset: {type: integer}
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
    Maintenance:
      type: object
      description: Has one of link, device and region. It applies to the windows from start_ms up to end_ms.
      required: [id, reason, start_ms, end_ms]
      properties:
        id: {type: string}
        link: {type: string}
        device: {type: string}
        region: {type: string}
        reason: {type: string}
        start_ms: {type: integer, description: 0 if it was started before the cluster's first window.}
        end_ms: {type: integer}
        state: {enum: [scheduled, active, ended]}
    Drain:
      type: object
      required: [id, link, regions, reason, offset, state, detail, requested_ms, updated_ms]
      properties:
        id: {type: string}
        link: {type: string, description: The link's id at the time of the request.}
        location: {$ref: "#/components/schemas/Link", description: The cable in the present inventory.}
        regions: {type: array, items: {type: string}, description: The regions whose budgets it counts toward.}
        reason: {type: string}
        offset: {type: integer, description: Increases over all drains with each change of state or outcome.}
        state: {enum: [pending, granted, drained, returned, verified, still_faulty, unverified, refused, expired, released]}
        detail: {type: string, description: Why it is in this state.}
        outcome:
          type: object
          description: What the drain did to the link's traffic.
          properties:
            result: {enum: [recovered, improved, not_helped, inconclusive]}
            undo_advised: {type: boolean}
            summary: {type: string}
            before: {$ref: "#/components/schemas/Evidence", description: The link's records before the drain.}
            after: {$ref: "#/components/schemas/Evidence", description: The records of the links that took its traffic.}
        requested_ms: {type: integer}
        granted_ms: {type: integer}
        expires_ms: {type: integer, description: "The link must be drained before this time, or not at all."}
        updated_ms: {type: integer}
    DrainBudget:
      type: object
      required: [revision, grants_per_hour]
      properties:
        revision: {type: integer}
        grants_per_hour: {type: integer, minimum: 0, maximum: 1000, description: The limit of each region without one of its own.}
        regions: {type: object, additionalProperties: {type: integer, minimum: 0, maximum: 1000}}
        recent_grants: {type: object, readOnly: true, additionalProperties: {type: integer}, description: The grants of the last hour by region.}
        suspended_until_ms: {type: integer, readOnly: true, description: "After a restore, nothing is granted until this time or until the budget is set."}
    Monitoring:
      type: object
      properties:
        status: {type: string, enum: [ok, degraded, none]}
        stale: {type: boolean, description: "Publication has stopped or lags, so no window describes the present."}
        monitored_share: {type: number}
        median_detectable_loss: {type: number, description: The smallest loss that would be named within 120 s on half of the links.}
        link_count: {type: integer}
        monitored_link_count: {type: integer}
        window_start_ms: {type: integer}
        gaps:
          type: array
          items:
            type: object
            properties:
              cause: {type: string}
              link_count: {type: integer}
              share: {type: number}
              summary: {type: string}
              remedy: {type: string}
              subjects: {type: array, items: {type: string}}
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
          description: Results weaker than an alarm, as lists named suspects, congestion, switches and services. confirmed_alarms lists the alarmed links whose fault shows in the window.
        published_ms: {type: integer}
        failure: {type: string, description: Why none of the window's records was counted.}
        skipped:
          type: string
          enum: [backlog, overload]
          description: Why the cluster skipped the window's records in order to analyze newer ones in time.
    Evidence:
      type: object
      required: [flows, outlier_flows, expected_outlier_flows]
      properties:
        flows: {type: integer}
        outlier_flows: {type: integer}
        expected_outlier_flows: {type: number}
    FeedEvent:
      type: object
      required: [sequence, type, window, coverage, evidence, offset, published_ms]
      properties:
        sequence: {type: integer}
        type: {enum: [raised, superseded]}
        supersedes: {type: integer}
        window: {type: object, properties: {start_ms: {type: integer}, end_ms: {type: integer}}}
        coverage: {type: number}
        evidence: {$ref: "#/components/schemas/Evidence"}
        symptom: {enum: [loss, latency, reduced_rate, blackhole, flapping, unknown]}
        onset_ms: {type: integer, description: The estimated start of the impairment.}
        offset: {type: integer}
        published_ms: {type: integer}
        headline: {type: string, description: Only with describe.}
        precision:
          type: object
          description: Only with describe, for an unconfirmed advisory. The share of simulated advisories of this kind that had a link fault, by the fabric's faults a week. Absent if too few were measured.
          properties: {at_40_faults: {type: number}, at_150_faults: {type: number}}
        locations: {type: array, maxItems: 64, description: Only with describe., items: {$ref: "#/components/schemas/Link"}}
        url: {type: string, description: Only with describe. The console's page with the evidence.}
    AlarmEvent:
      allOf: [{$ref: "#/components/schemas/FeedEvent"}]
      required: [link]
      properties:
        link: {type: string}
        reason: {enum: [recovered, drained, relocalized, operator, inconclusive]}
        safe_to_drain: {type: boolean}
        drain_reason: {type: string}
        explanation: {$ref: "#/components/schemas/Explanation"}
        caveat: {type: string, description: An unconfirmed input on which the choice of this link depends.}
        comment: {type: string}
    RestoreEvent:
      type: object
      description: Supersedes the events that were published after a restored backup.
      properties:
        type: {enum: [superseded]}
        reason: {enum: [restored]}
        feed: {enum: [alarms, advisories]}
        first_lost_offset: {type: integer}
        last_lost_offset: {type: integer}
        headline: {type: string}
        offset: {type: integer}
        published_ms: {type: integer}
        still_open:
          type: array
          description: The raised events before the restore that are open now. All other earlier events are superseded.
          items: {$ref: "#/components/schemas/FeedEvent"}
    AdvisoryEvent:
      allOf: [{$ref: "#/components/schemas/FeedEvent"}]
      required: [id, links, cause]
      properties:
        id: {type: string}
        links: {type: array, items: {type: string}}
        cause: {enum: [host_or_link, link_set, switch, incomplete_window, suspected_fault]}
        confirmed: {type: boolean, description: "True in a raised event if the impairment is lasting and confined to the links, and otherwise absent."}
        was_confirmed: {type: boolean, description: "True in an event that supersedes a confirmed advisory, and otherwise absent."}
        reason: {enum: [recovered, alarmed, confirmed, drained, relocalized, inconclusive]}
        device: {type: string, description: The host or switch that may be at fault.}
        summary: {type: string}
    Verdict:
      type: object
      properties:
        window: {$ref: "#/components/schemas/Window"}
        alarm_changes: {type: array, items: {type: object}}
        advisory_changes: {type: array, items: {type: object}}
        details:
          type: object
          properties:
            links: {type: array, items: {$ref: "#/components/schemas/Explanation"}}
            diagnostics: {type: object, description: Why records could not be scored or traced.}
            findings: {type: object, description: "Up to 512 findings of each kind, if a list of the window's is full."}
            work:
              type: array
              description: The work of each stage of the analysis that had any.
              items:
                type: object
                properties:
                  stage: {type: string}
                  operation_count: {type: integer}
                  max_operation_count: {type: integer}
                  deferred_count: {type: integer, description: The tasks that the stage left to later windows or ran on fewer flows.}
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
        drain_reason: {type: string}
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
        siblings: {type: array, description: The other cables of its bundle or its host., items: {type: string}}
        health: {$ref: "#/components/schemas/Health"}
    Device:
      type: object
      properties:
        name: {type: string}
        role: {type: string}
        region: {type: string}
        tier: {type: integer}
        address: {type: string}
        addresses: {type: array, description: All addresses and prefixes of a host that has more than one address., items: {type: string}}
        health: {$ref: "#/components/schemas/Health"}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
    Health:
      type: object
      required: [state, reason]
      properties:
        state: {enum: [alarm, advisory, maintenance, silent, congested, suspect, drained, unknown, healthy]}
        reason: {type: string}
    LinkEnd:
      type: object
      properties:
        bundle: {type: integer, description: The ifindex of the LAG that the port belongs to.}
        device: {type: string}
        ifindex: {type: integer}
        interface: {type: string, description: The name from links.csv.}
        role: {type: string}
        region: {type: string}
        tier: {type: integer, description: Hops to the nearest host.}
    PathLink:
      type: object
      allOf: [{$ref: "#/components/schemas/Health"}]
      properties:
        link: {type: string}
        hop: {type: integer, description: 1 for the source's own links.}
        from: {$ref: "#/components/schemas/LinkEnd"}
        to: {$ref: "#/components/schemas/LinkEnd"}
        forward_share: {type: number, description: "The share of the flows from source to destination, if every hash spreads evenly."}
        reverse_share: {type: number, description: The same for the opposite direction.}
    PathReport:
      type: object
      properties:
        conclusion: {enum: [fault, no_route, possible_fault, congestion, unknown, no_fault]}
        summary: {type: string, description: The conclusion as one sentence.}
        paths:
          type: object
          properties:
            source: {type: string}
            destination: {type: string}
            time_ms: {type: integer}
            links: {type: array, items: {$ref: "#/components/schemas/PathLink"}}
            route_problems:
              type: array
              items: {type: object, properties: {device: {type: string}, drops_traffic: {type: boolean}, summary: {type: string}}}
        nearby_events: {type: array, maxItems: 20, description: "Described events of these links within 30 minutes, nearest first.", items: {$ref: "#/components/schemas/FeedEvent"}}
    Overview:
      type: object
      properties:
        pods:
          type: array
          items:
            type: object
            properties:
              name: {type: string, description: That of one of its upper switches.}
              region: {type: string}
              core: {type: boolean}
              switch_count: {type: integer}
              link_count: {type: integer, description: A link counts for the pod of its lower end.}
              monitored_link_count: {type: integer}
              alarm_count: {type: integer}
              advisory_count: {type: integer}
        groups:
          type: array
          items: {type: object, properties: {scope: {enum: [device, region_pair, pod, region, none]}, name: {type: string}}}
        alarms: {type: array, description: "Described and ranked. Each has a field group, which is an index into groups, and a field parts, which has the scope and name of every part that contains it.", items: {$ref: "#/components/schemas/AlarmEvent"}}
        advisories: {type: array, description: Like alarms., items: {$ref: "#/components/schemas/AdvisoryEvent"}}
        maintenance: {type: array, items: {$ref: "#/components/schemas/Maintenance"}}
        alarm_windows_ms: {type: array, items: {type: integer}, description: The starts of the windows that raised an alarm in the 20 minutes up to that time.}
        alarm_event_count: {type: integer, description: The length of the feed at that time.}
        advisory_event_count: {type: integer}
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
        learned_hashes:
          type: array
          description: The selections on the path that rest on a hash that was learned from records.
          items:
            type: object
            properties:
              device: {type: string}
              hash: {type: string}
    Settings:
      type: object
      properties:
        convergence_bound_ms: {type: integer}
        clock_bound_ms: {type: integer}
        routing_lookback_ms: {type: integer}
        silent_exporter_timeout_ms: {type: integer}
        model_lag_windows: {type: integer}
        promoted_signatures:
          type: array
          items:
            type: string
            enum: [port_counters, missing_traffic, packet_deficit, sampled_loss, core_blocking, core_loss, core_slowdown, host_blocking, host_loss, host_slowdown]
