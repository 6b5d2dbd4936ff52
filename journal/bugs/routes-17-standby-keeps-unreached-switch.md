# routes-17: After a takeover, a switch that the standby never reached stayed known

**Found** by an independent model testing route feeds.

**Symptom.** A standby began with an `unknown` line for its region and never reached one switch. After its takeover, traces over that switch
stayed exact, although nothing read it any more.

**Cause.** A takeover reset only the devices that its input named, and repeated the region's mark with its old time. The primary's later
snapshot outdated that mark.

**Fix.** The takeover resets the whole region, with a mark that admission expands. A writer that has stood by and that marks its tables resets
all its regions, so a forgotten `unknown` line is safe too. A snapshot that a region's `unknown` line interrupts no longer ends that span.

**Rejected.** Dating the region's mark at the takeover would lose against a pending snapshot of the primary. Resetting all switches at every
takeover would empty the fabric at each `routes send` of one change.

resumed-standby.md has the case of a standby that was resumed in the middle of its input.

**Test.** `TakeoverTest` and `RouteTakeoverPropertyTest`.

**Cost.** Two new kinds of marks between a feed and the analyzers, which are therefore upgraded first. The log has none of them.
