# stress-4: after a kind of alert was switched off, its ended alerts fired for 7 days

**Found by** an independent model testing the API under stress.

**Cause.** Stale alerts were resolved by the delivery of their kind, which no longer ran.

**Fix.** `DisabledAlertDelivery` resolves them once they have ended in the cluster.

**Rejected.** Resolving them at once would also end the alerts that another receiver sends to the same Alertmanager.

**Test.** `FeedDeliveryTest.resolvesAnEndedAlertOfAKindThatIsSwitchedOff`.
