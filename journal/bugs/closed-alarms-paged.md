# A receiver that caught up paged for closed alarms

Found by an independent model testing receivers. A new Alertmanager receiver sent critical pages for 11 of 12 alarms that had long been superseded.

Cause: every `raised` event was posted as firing, and Alertmanager could notify before it read the resolution.

Fix: only an event that is still open fires. The others are posted as resolved, so that each event is still delivered. Webhooks are unchanged.

Cost: not measured.

Test: `FeedDeliveryTest.firesNoClosedAlarmInAnAlertmanagerThatCatchesUp`.
