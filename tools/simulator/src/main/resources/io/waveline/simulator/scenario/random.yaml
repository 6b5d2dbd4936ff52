# No events. The fabric (150 to 7,000 hosts) and the export settings are drawn by seed as well.
version: 1
duration_s: 320
fabric:
  regions: {choice: [1, 2, 2, 3]}
  pods_per_region: {integer: [3, 5]}
  racks_per_pod: {log_integer: [4, 12]}
  hosts_per_rack: {log_integer: [8, 32]}
  planes: {choice: [2, 3, 4, 4, 4, 8]}
  spines_per_plane: {choice: [1, 2, 2, 3, 4, 8]}
  parallel_cables: {choice: [1, 1, 1, 2]}
  border_switches: {choice: [false, true]}
  ipv6: {choice: [false, false, false, false, true]}
  ecmp_hash: {choice: [murmur3, murmur3, murmur3, murmur3, crc32]}
export:
  records_per_host_second: {log_uniform: [6, 40]}
  timestamps: {choice: [milliseconds, milliseconds, microseconds]}
  interfaces: {choice: [true, true, true, false]}
