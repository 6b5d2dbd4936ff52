# shellcheck shell=bash
# Functions on the status.json files of relays.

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
