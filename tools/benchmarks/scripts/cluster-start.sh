#!/usr/bin/env bash
# Times 'cluster start' in a new directory, and the restart of one killed node.
set -euo pipefail
if (($# != 3)); then
  echo "usage: $0 DATASET NODES BASE_PORT" >&2
  exit 2
fi
dataset=$1 node_count=$2 base_port=$3
waveline=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../../bin/waveline
directory=$(mktemp -d)
trap '"$waveline" cluster stop --directory "$directory" >/dev/null; rm -r "$directory"' EXIT
"$waveline" --version >/dev/null

start_ms=$(date +%s%3N)
"$waveline" cluster start --nodes "$node_count" --dataset "$dataset" --directory "$directory" \
  --base-port "$base_port" >/dev/null
cluster_ms=$(($(date +%s%3N) - start_ms))

last_node=$directory/node-$((node_count - 1))
resident_mib=$(($(ps -o rss= -p "$(<"$last_node/pid")") / 1024))
kill -KILL "$(<"$last_node/pid")"
sleep 1
start_ms=$(date +%s%3N)
"$waveline" node --config "$last_node/node.yaml" 2>>"$last_node/log" &
# This path also waits for the topology to be in memory.
until curl --fail --silent --output /dev/null "$(tail -n 1 "$directory/endpoints")/api/v1/topology"; do
  kill -0 $!
  sleep 0.05
done
echo "nodes=$node_count cluster_start_ms=$cluster_ms node_restart_ms=$(($(date +%s%3N) - start_ms)) node_resident_mib=$resident_mib"
