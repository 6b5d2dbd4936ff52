# shellcheck shell=bash
# Sourced by the efficiency scripts. It enters a temporary directory that is removed at exit, with
# any cluster in it. WAVELINE names the launcher under test, by default this checkout's.

root=$(readlink -f "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../../..")
# shellcheck source=bin/find-jdk.sh
source "$root/bin/find-jdk.sh"
waveline=$(readlink -f "${WAVELINE:-$root/bin/waveline}")
export WAVELINE=$waveline
"$root/bin/waveline" --version >/dev/null
"$waveline" --version >/dev/null
work=$(mktemp -d)
cd "$work" || exit 1

clean_up() {
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
  stop_cluster
  rm -rf "$work"
}
trap clean_up EXIT

# usage: start_cluster DATASET BASE_PORT [NODES]
start_cluster() {
  "$waveline" cluster start --nodes "${3:-3}" --dataset "$1" --directory cluster --base-port "$2" >/dev/null
  mapfile -t node_pids < <(cat cluster/node-*/pid)
}

stop_cluster() {
  [[ ! -d cluster ]] || "$waveline" cluster stop --directory cluster >/dev/null
  rm -rf cluster
}

# Prints the user and system seconds of running processes, summed. usage: get_cpu_seconds PID...
get_cpu_seconds() {
  local pid
  for pid in "$@"; do cat "/proc/$pid/stat"; done |
    awk -v hertz="$(getconf CLK_TCK)" '{ticks += $14 + $15} END {print ticks / hertz}'
}

# Prints the nodes' user and system seconds.
get_node_cpu_seconds() {
  get_cpu_seconds "${node_pids[@]}"
}

# Prints the sum of the record counts in the window lines on standard input.
count_records() {
  jq -s 'map(.record_count) | add'
}

# RECORDS and CPU_SECONDS are arithmetic expressions. usage: print_result NAME RECORDS CPU_SECONDS
print_result() {
  awk -v name="$1" "BEGIN { records = $2; seconds = $3
    printf \"%-34s %11d records %8.1f CPU-s %9d records per CPU-second\n\", name, records, seconds, records / seconds }"
}

# Prints what became of the datagrams that reached the relays' ports.
# usage: print_relay_outcomes STATUS_FILE...
print_relay_outcomes() {
  jq -rs '
    "relays: \(map(.received_datagram_count) | add) datagrams read," +
      " \(map(.dropped_datagram_count) | add) dropped at the sockets," +
      " \(map(.dropped_spool_bytes) | add) bytes dropped by the spools," +
      " \(map(.buffered_bytes) | add) bytes without an outcome",
    (map(.statuses | to_entries[]) | group_by(.key)[] |
      "  \(.[0].key): \(map(.value.message_count) | add) datagrams, \(map(.value.record_count) | add) records")
  ' "$@"
}

# Waits up to two minutes until the relays have all outcomes of the windows before END_MS.
# usage: await_publication END_MS STATUS_FILE...
await_publication() {
  local deadline=$((EPOCHSECONDS + 120))
  until jq -es "all(.committed_ms >= $1 and .buffered_bytes == 0)" "${@:2}" >/dev/null ||
    ((EPOCHSECONDS > deadline)); do
    sleep 1
  done
}
