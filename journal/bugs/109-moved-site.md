# Bug 109: a site at new addresses

Found by the independent tester of operations (a model). After a site had moved, reads of its large files hung at sites with its old addresses. When its old machines booted,
saves to it fell from 30 a second to about 1.

## Cause

A gateway sent calls only over a session that it had dialled, but counted an accepted one as contact, so a call neither went out nor was refused. It also preferred
any accepted session with the dialled node's number, which the old machines had too.

## Fix

An echo says whether its sender is suspended. A session that a suspended node has dialled carries only the answers to its own calls, and is no contact. An egress without
a dialled session to a node that serves uses an accepted one. A suspended node is the last choice as ingress; since bug 103 a node that has not joined its site drops other sites' messages.

Closing the gateways of an outdated site would have been simpler, but `status` at another site asks it for the cause through them.

## Cost and tests

None measured. `TestCallsReachASiteThatOnlyDials`, `TestSessionThatASuspendedNodeHasDialledIsNotUsed`, `TestSuspendedNodeIsNotTheIngress`.
