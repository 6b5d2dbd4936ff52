# grants-5: a drain of under 35 s of a cable with an alarm was never seen

**Found by** an independent model testing the fixes of drains.

**How it showed.** A cable with 5% loss was shut down for 25 s, and its drain stayed `granted`. This came from the fix of answers-10.

**Cause.** That fix waited for six quiet windows on every cable with an alarm.

**Fix.** From log version 14 on, a drain notes whether a window before its grant failed to show the cable in service. Only then does it wait.

**Tests.** `DrainObserverTest.seesAShortDrainOfASlowCable`, and for the opposite error `takesNoBlackholeForADrainAlthoughMostWindowsHaveNoneOfItsFlows`.
