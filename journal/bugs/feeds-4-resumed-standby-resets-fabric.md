# feeds-4: A resumed standby made all other switches unknown

**Found** by an independent model testing route feeds.

**Symptom.** A second `routes send` resumed the log at a watermark, read one snapshot, and took over. Every other switch stayed unknown.

**Cause.** An input in which every device began with a mark counted as an independent feed that had not reached the other switches.

**Fix.** An input that begins with a watermark, or inside a snapshot, continues an earlier one. Its takeover resets only the switches that
it marks.

**Equal inputs.** A log that is resumed exactly at a `begin` line equals an independent standby that has reached only that switch. The other
switches are then unknown. An independent standby that prints a watermark before any table or `unknown` line equals a resumed log. That
watermark asserts that no change is missing, so it is believed.

**Undone** by the fix in resumed-standby.md, because believing that watermark gave wrong routes.

**No fix is possible.** A standby's input begins with a watermark, and has no line of the quiet switch t1. These situations give the same bytes:

1. It resumes the primary's own log, and t1 has had no change. t1 should stay known.
2. It resumes the log of an independent feed, after that feed's `unknown` line for t1. If t1 stays known, all its later changes are missed.

Comparing the standby's lines with the primary's does not help. While t1 is quiet, both feeds print the same changes, and both may date their
watermarks on whole seconds.

**Cost.** A standby that connects slowly needs the `unknown` line for its region.
