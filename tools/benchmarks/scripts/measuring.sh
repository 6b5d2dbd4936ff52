# shellcheck shell=bash
# Sourced by the efficiency scripts. It enters a temporary directory that is removed at exit, with
# any cluster in it. WAVELINE names the launcher under test, by default this checkout's.

root=$(readlink -f "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../../..")
# shellcheck source=bin/find-jdk.sh
source "$root/bin/find-jdk.sh"
# shellcheck source=tools/benchmarks/scripts/relay-status.sh
source "$root/tools/benchmarks/scripts/relay-status.sh"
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

# Prints a line with the CPU nanoseconds and the name of each thread. usage: list_thread_times LABEL PID...
list_thread_times() {
  local pid task
  for pid in "${@:2}"; do
    for task in "/proc/$pid"/task/*; do
      paste "$task/schedstat" "$task/comm" 2>/dev/null || true
    done
  done | awk -F '\t' -v label="$1" '{ split($1, times, " "); gsub(/[-# ]*[0-9]*[-]*$/, "", $2); print times[1] "\t" label " " $2 }'
}

# Prints the nanoseconds for each record that threads took between two outputs of list_thread_times.
# usage: print_thread_costs EARLY_FILE LATE_FILE RECORDS
print_thread_costs() {
  awk -F '\t' "FILENAME == ARGV[1] { ns[\$2] -= \$1; next } { ns[\$2] += \$1 }
    END { for (name in ns) if (ns[name] >= $3) printf \"%8.0f ns a record  %s\n\", ns[name] / ($3), name }" "$1" "$2" | sort -rn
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
