# An outage of an hour removed a valid sampling interval

Found by an independent model reading the expiry of intervals.

**Symptom.** If the last definitions before an outage and the first after it were templates without options, the records until the next options record had no interval.

**Cause.** The hour without an announcement included the time in which the exporter was not heard.

**Fix.** The time between two messages with definitions counts as at most 10 minutes.

**Cost.** At a template refresh of 30 minutes, which is 30 times the required one, a former interval expires after three hours.

**Test.** `TemplateDecodingTest.keepsAnIntervalThroughAnOutageBetweenTwoTemplates`. Two tests of the expiry sent three templates in an hour, which is the input of an outage; they now send one at least every 10 minutes.
Their former inputs are the expected failures `rare-template-refresh`. No further fix was tried.
Those inputs have no message between two templates: they expect an expiry after a silence of 3,540 or 3,940 s, and the outage test expects none after 3,590 or 40,000 s, so a limit on
the gap cannot satisfy both. A switch that sends data meanwhile could be told from an outage, but counting that time in full would trade one error for another:
with templates every 30 minutes and options every two hours, the messages equal those of a withdrawn interval for 90 minutes, and a valid interval would expire in every period.
