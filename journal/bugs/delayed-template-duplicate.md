# A delayed duplicate reverted a template

**Found by** an independent model testing inputs. An old template message, captured 11 s after a change, made `decode` print 37 records for 20.

**Cause.** The order of two definitions was forgotten after 10 s, in case the exporter's clock had been reset.

**Fix.** It is kept for 10 minutes. After the first 10 s, a message counts as older only if its sequence number is not later and it is dated
shortly before the change was captured, which excludes a clock that was stepped or reset.

**Cost.** Not measured.

**Test.** `TemplateDecodingTest.delayedDuplicateDoesNotRevertATemplate`.
