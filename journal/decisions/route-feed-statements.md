# The route feed states snapshots, unknown spans and its writer

## Problem

Seven known issues had one cause: the lines of all feeds were merged by time, and a line could only replace one prefix. The cluster
guessed which lines were full tables after a restore, and a restarted `routes derive` guessed which prefixes its predecessor had left.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What orders updates? | Only the writer's numbers | Rejected on paper. Programs that POST plain lines may repeat and reorder them, and the logs of three releases contain such repeats. Each entry keeps its stated time, in `StatedTable` |
| | Stated times, and numbers for exactly-once delivery | Chosen. `analyze` and the cluster then run one rule |
| Who decides on a takeover? | A lease on the leader's clock | Not built. It needs a timer and a further command, and knows nothing of a writer that is alive but slow |
| | The standby, with a compare-and-set on the epoch | Chosen. A wrong decision costs one batch |
| What does a takeover send? | A snapshot dated at the takeover | Rejected: it would make the new writer's own late lines void |
| | A reset, then its tables with their original stated times | Chosen. Equal inputs give no change, so digests equal those of `analyze` |
| Are the first plain lines of `routes send` a snapshot? | Always | Rejected: `routes send change.jsonl` would empty a switch |
| | Never | Rejected: routes withdrawn since a backup would stay unknown, and a fault behind them unnamed |
| | Only against restored routes, or with `--full-tables` | Chosen. The format says that an input begins with full tables |
| Plain POSTs after a restore | The device is unknown until a snapshot | Rejected: programs that follow the released procedure would never recover |
| | Each entry is unknown until it is stated | Chosen. Tables and changes need not be told apart |
| When is an expired feed awaited again? | When it reaches the routing watermark | Rejected: a feed that is always 1 s slower than the others never does |
| | Within 30 s of it | Chosen. The watermark then stands until the feed passes it, so the routes after it are complete |
| A next hop that is no link | Always refuse | A new cable would end a live feed until the inventory has it |
| | Refuse, except on a stream if another next hop is valid | Chosen |

## Wrong guesses

- We expected to delete all handling of equal times. Redundant plain posters need the documented rule that a lower watermark
  marks a repeat, so one field of it stays. Two requests with equal times and watermarks remain undecidable without numbers.
- A reset first left a device without entries known, and a device whose input began with an unknown mark was not reset. The model test found that at seed 43.

## Cost

`routes send` holds its input's tables in memory, and its first batch takes one more round trip. A writer's scope is a set of regions:
two feeds for different switches of one region are taken as redundant. Finer scopes would need a watermark for each switch.
