# A sampling interval that was no longer announced overrode the inventory for good

**Found by** an independent model testing the inputs.

**Symptom.** Switches had announced an interval of 1 two days earlier, and now sent no options. Their load was understated, and all four congested links got an alarm.

**Cause.** Only the announcement of another interval started the expiry. The options that an exporter's domains share are keyed by its address, so they also outlived a reboot.

**Fix.** Every message with templates or options that lacks an interval starts its hour, for the session's options and the shared ones. An exporter whose last
announcement is over a day old loses its intervals at the first such message. A NetFlow v9 stream keeps these times when its source port changes.

**Rejected.** A plain timeout of one hour would use the inventory's interval after every longer outage, until the next refresh.

**Cost.** A former interval still applies for an hour, counted anew after a relay's restart. A switch that refreshes its templates, but its options less than hourly, needs the right `sampling_interval` in the inventory.

**Tests.** `TemplateDecodingTest.intervalExpiresIfOnlyTemplatesAreRefreshed` and `keepsAnIntervalThatIsRefreshedLessOftenThanTemplates`.
