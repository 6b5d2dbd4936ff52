# An alarm followed its link id to a healthy cable

**Found by** an independent model testing the operator's tools. After the ids in `links.csv` were shifted by one, an open alarm named a healthy cable for 30 to 90 s.

**Cause.** Alarms were kept by link id alone, while baselines followed the cable.

**Fix.** If the alarmed cable remains under another id, and its former id is still in use, the alarm ends in the window of the change.

**Cost.** The faulty cable has no alarm until new evidence raises one under its new id. No stored format changes. Speed was not measured.

**Test.** `DetectorTest.endsAnAlarmWhoseIdIsGivenToAnotherCable`.
