# A hold kept a dead node while a lower job took the idle one

It has the finder, the cause, the fix and the test of [880](bug-880-go-on-a-node-that-does-not-respond.md).
