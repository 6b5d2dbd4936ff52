# The status was `ok` while publication was 126 s behind

Found by an independent model testing the inputs, with a route feed that was 125 s behind from its start. Any routing watermark over
30 s old was taken for a replay, for which the lag of the oldest retained window is subtracted. A later lag would also have become
`ok` once it had lasted for the retention.

A cluster now counts as replaying only while its windows and routes are over a day old, and a process that has seen younger ones never
goes back. Dropping the exemption would have made every link of the README's replay `unknown`. The cost: a replay of a capture from the last
day has `publication_lag`. A node that restarts while routes and all retained windows lag by over a day still assumes a replay.

Test: `PresentStateTest.claimsNothingWhileWindowsAndRoutesLagFromTheStart`.
