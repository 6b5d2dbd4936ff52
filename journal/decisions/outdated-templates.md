# A doubtful template decodes nothing

## Problem

After a restart, the relay judged a saved template by how usual its impossible records were, with five constants and six maps. Of two relays' copies, the one
with the latest redefinition won, which is wrong if the other relay had missed a change and seen its reversal. A NetFlow v9 port inherited templates after 4 s of silence.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Saved template | Never use one | Not built. Every restart would lose a refresh period of all switches |
| | Use it while the sequence numbers continue, and its first 32 records are mostly possible | Chosen |
| | Also end a running relay's templates at a sequence reset | Not built. Counters for each template and parallel processes reset all the time |
| Different copies | Carry the age of the latest announcement in every message | Not built. It decides correctly, for 4 bytes a message and a lookup for each set and option |
| | Count them as undecoded | Chosen. A change that one relay misses now lowers coverage until the next refresh; before, the right copy usually won |
| New v9 port after a gap | Wait for its own template, unless the stream has changed its port twice without a gap | Chosen |
| Interval no longer announced | Count only time in which the exporter was heard | Removed. A rare refresh equals an outage |
| | A plain hour; then the inventory, with unknown load if it differs | Chosen |

Any message can now be rejected by the step, so a shard owner always loads the window's manifest before it acknowledges. That cost was not measured.

## Wrong guess

With all of `UsualDefects` deleted, an exporter whose every record lacks its protocol lost its data after each restart; `IntakeTest` showed it.
One bit for each definition remains: whether it has ever decoded to a possible record.

## Left

A single relay cannot see a change that keeps the length and gives possible values, unless the switch restarted while the relay was stopped.
