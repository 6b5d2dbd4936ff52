# advisory-followed-its-id: an advisory stayed on an id that had passed to a healthy cable

**Found by** a model looking for the mistake of states-6 elsewhere.

**How it showed.** A slow host had an advisory, and its link's id passed to another host's link. The advisory named that link for 85 s, and then ended as `recovered` while the host was still slow.

**Cause.** An advisory holds link ids, and no change of the topology reached it.

**Fix.** An advisory ends as `drained` in the window in which one of its ids passes to another cable, and is raised again under the new ids if the impairment lasts.

**Not fixed.** A `switch` advisory stays, because it still names the right device and keeps its links from getting alarms. Its list of links is outdated until it is revised.
An id that is absent from one inventory and names another cable in the next keeps its advisory, if both changes fall within the minute after which that advisory ends.

**Cost.** The section `advisories` has version 2, and still reads version 1.

**Test.** `AdvisoryTest.endsAnAdvisoryWhoseLinkIdPassesToAnotherCable`.
