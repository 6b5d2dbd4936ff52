# Domains with one counter that send in different windows looked like loss

Found by an independent model testing coverage. Two domains that flush every 10 s, 5 s apart, had coverage 0.83 in every window without loss.

Cause: domains were joined only if both had messages in one window.

Fix: a domain whose first number continues another stream exactly, and not its own, is that stream. Cost: none known.

Test: `SequenceVariantsTest.followsASharedCounterWhoseDomainsSendInDifferentWindows`.
