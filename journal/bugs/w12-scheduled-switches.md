# W12: the relay dropped the switches of a scheduled topology

Found by an independent model testing the relay.

**Symptom.** The first window of a scheduled topology had 1,360 of 2,000 records at coverage 1.0, and every window of an outage half.

**Cause.** The relay filtered by the placement, which has the topology of the first unpublished window.

**Fix.** The relay also polls for the switches of all scheduled topologies, and saves them. It learns their templates at once, and admits their
messages from the scheduled time on.

**Cost.** Two frame types, and a file of 24 bytes for each switch.

**Tests.** `PipelineTest.tellsSendersOfTheSwitchesOfAScheduledTopology`, `IntakeTest.acceptsAScheduledSwitchFromItsFirstWindowWithItsEarlierTemplates`.
