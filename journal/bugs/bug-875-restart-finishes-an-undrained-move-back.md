# `restart` finished the move back of an undrained node, and two jobs shared it

**Found by** a tester, which is a model, on real processes. It shares its cause with [873](bug-873-later-restart-puts-a-busy-node-back.md), whose entry has the test, and the fix or why there is none.
