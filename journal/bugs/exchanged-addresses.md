# Two members could not exchange their addresses

Found by an independent model testing the operator's tools. All nodes were ready, nothing was published, and `members add` was refused for both.

## Cause

Each update was refused because the other's outdated entry had the address. Senders therefore gave each batch to the wrong node.

## Fix

A node's update of its own entry is not compared with other entries: a ready node has its address. `members add` compares only the entry that it changes.

## Cost

Proposal kind 6, because logged refusals must keep their effect.

## Test

`MembershipChangeTest.logsTheAddressesThatTwoMembersHaveExchanged`.
