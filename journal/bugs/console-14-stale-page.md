# console-14: the former page stayed under a new time

**Found by** an independent model using the console as a new user.

**How it showed.** While an answer was delayed, the former page stayed undimmed under the new time. Drains accepted a future time, and 31 February became 3 March.

**Cause.** The banner and the page were updated by different responses. Drains sent no request with the time, and `Date.parse` accepts any day up to 31.

**Fix.** A change of the location updates the banner and dims the page at once. Drains has the analyzer check the time, and a day that its month lacks is refused.

**Test.** `ConsoleStatementsTest.dimsThePageUntilTheAnswerForAnotherTimeArrives`, `showsTheDrainsOfAReplayedTime` and `countsAnAgeFromTheLatestReplayedWindowAndRefusesAnInvalidDate`.
