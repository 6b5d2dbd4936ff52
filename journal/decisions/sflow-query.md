# The sFlow history in the count query

**Problem.** With sFlow on the full fabric, the count query reached 25 MB after 70 s and was still growing. Every analyzer received all of it, after the freeze.

**Cause.** The query carried the leases of every agent, because only the worker with an agent's datagrams can decide which of them count. On 2,304 rack switches with little traffic, it grew by about 50 bytes an agent in
each window, and more slowly after 14 windows: from 0.5 MB to 2.9 MB in 130 s. An agent adds a range of numbers in each window up to 12, then four hashes in each power of two. So there is no leak: in a test, the leases of one agent with 16 recent hashes stay under 1 kB for 2,000 windows.
Further hashes come from budgets that all agents share, about 10 MB in all, and the sample numbers take a few bytes for each port. The defect is the product of agents and analyzers. The full fabric's scenario was too slow to generate on the shared machine, so its 25 MB were not divided into these parts.

| Option | Result |
| --- | --- |
| Encode ranges as differences | Not built. It would save an estimated quarter, and every analyzer would still receive every agent |
| Keep fewer ranges or hashes | Rejected. They decide whether a restarted agent's datagrams are refused |
| Let owners keep the previous window's state | Rejected. A new attempt, a moved shard and `verify` need a second path |
| Send each subtree only its switches | Chosen |

The history is in blocks of 16 switches, and each node of the tree copies only the blocks of a child's subtree. The root sends the history about once instead of once for each child.
In `SubtreeQueriesTest`, 30 nodes in three zones together receive under 6 times the history, instead of 30 times.

**Safety.** A worker without an agent's history would count its earlier datagrams again. A query therefore lists the blocks that it omits, and a worker that needs one fails the step.
Shards refer to the attempt's topology and blocks to the window's, so nothing is omitted unless the root knows that they are equal. A first version compared the topology's content hash with the assignment's,
which is that of the compressed blob, and so would never have omitted anything.

**What remains.** The localizer still handles the whole history, since the exporter partitions run on it, and the changed agents still travel up the tree.
