# A majority of former members resumes its history after a restore

Left by the fix of [W18](w18-history-id.md), under the id former-majority. Open, because the nodes cannot decide it. Members 1 and 2 of three start with intact disks, and cannot reach member 0:

1. Member 0 is down. They must publish, as any majority must.
2. A backup was restored on other machines. They must not.

Their files and messages are equal in both. If they do reach a restored member 0, they learn of the restore, but not whether it was meant to replace them: an operator who tries
a backup on one member's machine causes the same messages. Stopping would then let one machine end a healthy majority, which has the only copy of the later results.

The two histories never mix, and the restored cluster refuses the former members.

Expected failure: `HistoryIdTest.majorityOfFormerMembersDoesNotResumeItsHistory`.
