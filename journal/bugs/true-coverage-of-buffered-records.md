# The evaluation took buffered records for lost ones

Found by a model running `evaluate week`.

**Symptom.** Coverage seemed 4.7 points too high in the first window of seed 9600006428. No datagram of that window was lost.

**Cause.** The simulator's truth counted a record when it entered a datagram, which can be sent a second later, in the next window. In a steady run the records that a window
gains and loses in this way cancel; the first window, and any change of the volume, showed an error. The analyzer was right.

**Fix.** The truth counts records when their datagram is sent. `record_count` in `truth.json` no longer includes records that were never sent.

**Cost.** None in the analyzer, which is unchanged.

**Test.** `TruthRecorderTest`.
