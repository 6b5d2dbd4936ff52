# routes-19: the example automation drained a repaired link

Found by an independent model testing routes, drains and maintenance.

It started late, got a `still_faulty` drain of minutes before, and drained the link again.

**Cause.** That state is final, so it says nothing about the present.

**Fix.** It counts only for 30 s, or while the link has an alarm.

**Test.** `DrainWebhookTest`.
