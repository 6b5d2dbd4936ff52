// The parts of the HTTP API that the console reads; openapi.yaml describes all of it.

interface Findings {
  suspects: { links: string[]; reason: string }[];
  congestion: { link: string; utilization: number }[];
  switches: { device: string; link_count: number }[];
  services: { host: string; port: number }[];
}
interface WindowLine {
  start_ms: number;
  end_ms: number;
  status: "complete" | "incomplete";
  coverage: number;
  record_count: number;
  findings: Findings;
  failure?: string;
  skipped?: string;
  published_ms: number;
}
interface Evidence {
  flows: number;
  outlier_flows: number;
  expected_outlier_flows: number;
}
interface FeedEvent {
  sequence: number;
  type: "raised" | "superseded";
  supersedes?: number;
  reason?: string;
  comment?: string;
  window: { start_ms: number; end_ms: number };
  coverage: number;
  evidence: Evidence;
  symptom?: string;
  onset_ms?: number;
  offset: number;
  published_ms: number;
  locations?: Link[];
  precision?: { at_40_faults: number; at_150_faults: number };
  group?: number;
  parts?: EventGroup[];
}
interface AlarmEvent extends FeedEvent {
  caveat?: string;
  link: string;
  safe_to_drain?: boolean;
  drain_reason?: string;
  explanation?: Explanation;
}
interface AdvisoryEvent extends FeedEvent {
  id: string;
  links: string[];
  cause: "host_or_link" | "link_set" | "switch" | "incomplete_window" | "suspected_fault";
  confirmed?: true;
  device?: string;
  summary?: string;
}
interface Monitoring {
  status: "ok" | "degraded" | "none";
  stale: boolean;
  window_start_ms?: number;
  monitored_share: number;
  link_count: number;
  monitored_link_count: number;
  gaps: {
    cause: string;
    link_count: number;
    summary: string;
    remedy: string;
    subjects: string[];
  }[];
}
interface Maintenance {
  id: string;
  link?: string;
  device?: string;
  region?: string;
  reason: string;
  start_ms: number;
  end_ms: number;
  state?: "scheduled" | "active" | "ended";
}

interface Analyzer {
  id: number;
  zone: string;
  http_url: string;
}
interface Headroom {
  ratio: number;
  step_ms: number;
  owner_work_ms: number;
  delay_ms: number;
}
interface WindowTiming {
  start_ms: number;
  localizer_id: number;
  delay_ms: number;
  stages: { name: string; duration_ms: number; waited_for?: string }[];
}
interface ClusterStatus {
  headroom?: Headroom;
  monitoring: Monitoring;
  replay: boolean;
  cluster_id: string;
  has_topology: boolean;
  node_id: number;
  leader_id?: number;
  majority_size: number;
  routing_watermark_ms?: number;
  last_window?: WindowLine;
  open_alarm_count: number;
  alarm_event_count: number;
  muted_links: { link: string; comment: string; until_ms: number }[];
  maintenance: Maintenance[];
  expired_route_feeds: { region: string }[];
  advisory_event_count: number;
  senders: string[];
  nodes: (Analyzer & { voter: boolean; alive: boolean })[];
}
interface NodeStatus {
  blob_bytes: number;
  blobs_complete: boolean;
  pipeline: {
    owned_shard_count: number;
    buffered_bytes: number;
    stored_segment_bytes: number;
    sender_connection_count: number;
  };
}
interface Exporter {
  address: string;
  device?: string;
  record_count: number;
  missing_record_count: number;
  silent_ms: number;
}
interface InputProblem {
  kind: string;
  subjects: { name: string }[];
}
interface Verdict {
  window: WindowLine;
  exporters: {
    reporting_count: number;
    lossy_count: number;
    silent_count: number;
    lossy: Exporter[];
    unknown_count: number;
    unknown: Exporter[];
    never_seen_count: number;
    never_seen: string[];
    input_problems?: InputProblem[];
  };
  details: {
    links: Explanation[];
    diagnostics: {
      warming_up: boolean;
      records: Record<string, number>;
      contradiction_count: number;
      contradictions: { device: string; share: number }[];
      long_timeout_count: number;
      uncovered_link_count: number;
      input_problems?: InputProblem[];
    };
  };
}
interface LinkEnd {
  device: string;
  ifindex: number;
  interface?: string;
  bundle?: number;
  role: string;
  region: string;
}
interface Link {
  id: string;
  speed_gbps: number;
  a: LinkEnd;
  b: LinkEnd;
  siblings?: string[];
}
interface Health {
  state:
    | "alarm"
    | "advisory"
    | "silent"
    | "congested"
    | "suspect"
    | "maintenance"
    | "drained"
    | "unknown"
    | "healthy";
  reason: string;
}
interface LinkWithHealth extends Link {
  health: Health;
}
interface Device {
  name: string;
  addresses?: string[];
  tier: number;
  role: string;
  region: string;
  address?: string;
  health: Health;
}
interface PathLink extends Health {
  link: string;
  hop: number;
  from: LinkEnd;
  to: LinkEnd;
  forward_share: number;
  reverse_share: number;
}
interface PathReport {
  conclusion: "fault" | "no_route" | "possible_fault" | "congestion" | "unknown" | "no_fault";
  summary: string;
  paths: { source: string; destination: string; time_ms: number; links: PathLink[] };
  nearby_events: (AlarmEvent | AdvisoryEvent)[];
}
interface Pod {
  name: string;
  region: string;
  core: boolean;
  switches: Device[];
}
interface PodSummary extends Omit<Pod, "switches"> {
  link_count: number;
  monitored_link_count: number;
  alarm_count: number;
  advisory_count: number;
}
interface EventGroup {
  scope: "device" | "region_pair" | "pod" | "region" | "none";
  name: string;
}
interface Overview {
  pods: PodSummary[];
  groups: EventGroup[];
  alarms: AlarmEvent[];
  advisories: AdvisoryEvent[];
  maintenance: Maintenance[];
  alarm_windows_ms: number[];
  alarm_event_count: number;
  advisory_event_count: number;
}
interface SampleFlow {
  source: string;
  destination: string;
  source_port: number;
  destination_port: number;
  octets: number;
  duration_ms: number;
  path: string[];
  ack_path: string[];
}
interface Explanation {
  link: string;
  status: string;
  safe_to_drain?: boolean;
  drain_reason?: string;
  reason: string;
  direction: string;
  evidence: Evidence;
  utilization: number;
  coverage: number;
  history: (Evidence & { start_ms: number })[];
  sample_flows: SampleFlow[];
  alternatives: { cause: string; rejected: boolean; detail: string }[];
}
interface LinkStatus {
  link: LinkWithHealth;
  open_advisories: AdvisoryEvent[];
  drain_reason: string;
  detectable_loss?: number;
  detectable_loss_max_age_s?: number;
  evidence_expired: boolean;
  open_alarm?: AlarmEvent;
  routed?: boolean;
  safe_to_drain?: boolean;
  window?: WindowLine;
  explanation?: Explanation;
}

/** A string always becomes a text node, never markup. */
type Content = Node | string | Content[];
type PageRenderer = (parameters: URLSearchParams, cluster: ClusterStatus) => Promise<Content>;
type Tone = "good" | "warning" | "bad" | "muted" | "";
interface DrainOutcome {
  result: "recovered" | "improved" | "not_helped" | "inconclusive";
  undo_advised: boolean;
  summary: string;
}
interface Drain {
  id: string;
  link: string;
  location?: Link;
  reason: string;
  state:
    | "pending"
    | "granted"
    | "drained"
    | "returned"
    | "verified"
    | "still_faulty"
    | "unverified"
    | "refused"
    | "expired"
    | "released";
  detail: string;
  outcome?: DrainOutcome;
  requested_ms: number;
  granted_ms?: number;
  expires_ms?: number;
  updated_ms: number;
}
interface DrainBudget {
  grants_per_hour: number;
  regions: Record<string, number>;
  recent_grants: Record<string, number>;
  suspended_until_ms?: number;
}
