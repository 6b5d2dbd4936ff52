# The reset of a shared counter looked like loss

Found by an independent model testing inputs. When 3 of 12 switches whose domains share a counter rebooted, that window had coverage 0.71 without loss.

Cause: the merged numbers went back in time at the reset, so the domains were separated, and each one's numbers were the others' gaps.

Fix: domains that were one stream stay one if their highest numbers precede all others in time. Cost: none known.

Test: `SequenceVariantsTest.doesNotCountTheResetOfASharedCounterAsLoss`.
