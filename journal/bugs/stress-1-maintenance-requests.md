# stress-1: one maintenance request a second stopped all publication

**Found by** an independent model testing the API under stress.

**Cause.** A maintenance that begins at once fences the attempt, and so does each change of the topology or the settings. Requests that came faster than a window's analysis let no window finish.

**Fix.** `FenceLimiter` watches the fences of the control log, whichever node proposed them. Once a series has added 10 s to the lag of publication, further fencing requests wait until the lag is back within that bound.
A request waits at most 20 s, and not at all while nothing can be published. The replicated state machine is unchanged, so stored logs replay as before.

**Rejected.** One fencing request for each committed window would make a client that starts 100 maintenances in turn take over 8 minutes. Pausing until the next commit does not bound the lag:
each cycle would publish 5 s of records in more than 5 s. Starting the maintenance at a later window would break the promise that nothing is raised after the command returns.

**Cost.** Under a continuous series of such requests, results are up to 10 s later, plus the time of one restarted window.

**Tests.** `MaintenanceChangesTest.continuousRequestsOnAllNodesDelayWindowsByABoundedTime` and `requestsPassWhilePublicationStallsForAnotherReason`.
