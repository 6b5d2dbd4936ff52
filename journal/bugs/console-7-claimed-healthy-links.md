# console-7: the advice claimed healthy links without records

Found by an independent model testing the console.

With the exporters stopped, a link's page said "At least two healthy links would remain", although all were `unknown`. A host's link was "Unknown" on the overview and "No" on its page.

**Cause.** The text for a link without an explanation took the lack of alarms for health, and the overview read only the verdict.

**Fix.** The text says that the state of those links is not given. The overview asks for the status of up to 40 links for which the verdict does not say "No".

**Test.** `DrainStatusTest.claimsNothingThatTheLatestWindowDoesNotShow`.
