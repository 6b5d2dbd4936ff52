# known-11: a running relay decoded data with a template that its exporter had replaced

**Found by** an independent model reviewing the limits of the previous release.

**Symptom.** An exporter restarted with exchanged fields, and its first datagram was lost. Its records had exchanged addresses until the next refresh.

**Cause.** A relay looked for an exporter's restart only in the first message after its own start.

**Fix.** RFC 3954, section 7, lets an exporter reuse a template id after a restart. `TemplateRestarts` follows the numbers of each template's data. If they pause and resume
at under half their value, the template decodes nothing until it arrives again. This holds for IPFIX too. NetFlow v9 must also show a new uptime ([recount-1](recount-1-lower-numbers-without-a-restart.md)).

**Undecidable.** An exporter that changes a template without a restart, in a datagram that is lost, delivers the same bytes as one that loses a datagram of data. The gap in
NetFlow v9's numbers shows that a datagram is missing, but not which. Refusing data after every gap would leave a switch with 20 datagrams a second and 1% loss undecoded
for about 55 s of each minute. `runningRelayDecodesNothingAfterItMissedATemplateOfEqualLength` is still expected to fail.

**Test.** `StaleTemplateTest.runningRelayWaitsForTheTemplateOfARestartedExporter` and `restartOfTheRelayDoesNotReviveTheTemplateOfARestartedExporter`.

**Cost.** A table entry of 16 bytes for each template in use. A restarted switch whose first templates are lost is undecoded until its next refresh, even if they are unchanged.
Two slow IPFIX counters that share a template and a source port lose one flush after each start of the relay.
