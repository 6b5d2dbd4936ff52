# A command founds a cluster

**Problem.** Nodes founded a cluster whenever all members in their configuration had empty disks. After a cluster had grown from three to seven, its three
first nodes could lose their disks, start with their old list, and publish a second history
(`HistoryIdTest.foundsNoSecondHistoryWithAnOutdatedConfiguration`). `SecondHistoryDetector` stopped them only once the real leader reached them.
Nothing that such nodes can observe tells them from a new cluster.

| Option | For | Against |
| --- | --- | --- |
| A flag or key, such as `node --bootstrap` | One step | It stays in the unit file, and then the bug is back |
| A command that formats each data directory | Like `restore` | Must run as the service's user on a machine, cannot say what the cluster waits for, and a forgotten request stays valid |
| A request to a running node, `cluster init` | Runs once from anywhere, names missing members, expires after 5 s | One API path works before the node is ready |

**Choice.** The request. It travels to the coordinator in the disk report, and all earlier conditions still apply. `restore` counts as a request, and
`cluster start` sends one. The detector and the member list in the peer handshake are deleted.

**Loopback.** Scripts and trials write a configuration and run `waveline node`, and would all have stopped working. Founding on loopback without a condition would
have left the bug there, and without the detector. So the first start of such a configuration is the request, and a marker beside the configuration
prevents a second one. The marker shares the fate of the file whose outdated member list is the danger. This is not extended to other hosts, where a replaced
machine gets its configuration from a template and no marker.

**Found on the way.** A single node never founded on a later request, because its timer ran only with Raft started. And when the simulation's emptied member 0 returned
with a list of only itself, 21 of 41 seeds did not converge: it joined only if the group had changed since the founding. It now joins on any report of a used disk.
The planted bug `empty-disk-founds-cluster` fails 6 of 6 seeds.

**Remaining.** An operator who runs `cluster init` on wiped nodes with an outdated list gets what the command says: a new cluster. The two refuse each other by their history ids.
