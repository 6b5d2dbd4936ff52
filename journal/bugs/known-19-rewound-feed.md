# known-19: Routes were unknown after another writer had taken a feed back

**Found** by the cluster simulation, in seed 1650.

**Symptom.** A writer of the whole fabric took a region's watermark back by 40 s. The region's live feed took over again, and its routes were
unknown for 20 s of that span.

**Cause.** A writer kept only 10 s of batches, and before that only its latest tables.

**Fix.** It keeps 60 s, which exceeds the 45 s for which the routing watermark waits for another region. While those batches have over a
million updates it keeps 10 s, and such a rewind still leaves unknown routes.

**Test.** `TakeoverTest.liveFeedRestatesAllRoutesAfterARewindOfFiftySeconds`. The simulation no longer accepts unknown routes after a rewind.

**Cost.** A writer holds, and repeats in a takeover, up to a million more updates.
