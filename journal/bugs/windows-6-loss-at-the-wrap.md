# windows-6: one lost flush at the wrap at 2^32 stopped decoding

**Found by** an independent model testing the latest coverage fixes.

**Symptom.** An IPFIX switch lost the flush in which its number wrapped. Only 2,240 of 13,216 delivered records were decoded.

**Cause.** The fix of [final-1](final-1-reboot-taken-for-a-wrap.md) accepted only a wrap from one message to the next, also at 2^32, where every counter wraps.

**Fix.** At 2^32, a wrap may skip as many numbers as the stream has had in the last 256th of the range. Narrower counters keep the strict rule.

**Test.** `StaleTemplateTest.lossAtTheWrapOf32BitsIsNoRestart`. `ipfixRebootJustBelowAPowerOfTwoIsNoWrap` checks the other side.

**Cost.** A reboot in about the last 512th of the 32-bit range passes for a wrap again. That matters only if its template changes and is lost.
