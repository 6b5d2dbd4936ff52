# detector C3: coverage ignored a lost rack's incast

Found by a model running the evaluation.

**Symptom.** While a rack's export was lost, an incast into it left coverage at 0.97 when it was 0.67. If the incast ended during the loss, coverage stayed up to 39 points too low.

**Cause.** A silent rack's volume was forecast from its history and its peers alone.

**Fix.** The sample of other racks' records is weighted, which estimates how many records have an end in the silent rack. If that is over twice its usual number and its usual share, the
rack is taken to have as many more of its own. If it falls to under half, so does the forecast, down to the volume outside surges. The correction is not learned.

**Failed.** A rise gives the rack more records only if it exports the reverse flows, or inbound ones. The share of ACK-only records was a poor measure of that: it cost 12 points on exports of one direction,
and a threshold on it missed request and response traffic. Now a sample must have had both directions of one connection within a rack, or inbound records.

**Result.** On 16 calibration runs that make every silent rack an incast's target, the mean error fell from 2.5 to 0.7 points, and windows beyond 2 points from 156 to 61 of 640.

**Still open.** There is no correction under packet sampling, without that proof, for traffic that only the silent rack exports, or in the window in which the loss begins (up to 16 points).
A rack that sends an incast of which no other switch exports a record delivers the same messages as one that does not.

**Cost.** Version 2 of the section `rack_traffic`, with 21 more bytes for each rack.

**Tests.** `CoverageStatusTest.countsTheIncastOfALostRack` and `doesNotCountTheIncastOfALostRackAfterItsEnd`.
