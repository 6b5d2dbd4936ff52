# console-11: a pending drain looked like a failure

**Found by** an independent model using the console as a new user.

**How it showed.** During a pause of the records, a request read "This analyzer is not ready", and a second one was refused. The first was granted later.

**Cause.** The page offered the form while a request was pending, and described every status 503 as an unready analyzer.

**Fix.** A pending request replaces the form with "Still waiting". A write without a confirmation says that it may still take effect, and refreshes the page.

**Test.** `ConsoleStatementsTest.offersNoSecondRequestWhileADrainIsPending` and `labelsEachFormAndDatesAnUnansweredRequest`.
