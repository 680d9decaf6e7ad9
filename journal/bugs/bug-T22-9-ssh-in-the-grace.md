# T22-9: what a trap starts by ssh outlives its job

**Found by.** A model tester, in trying a fix.

**How it showed.** The process stayed on the node.

**Cause.** Each node is emptied once, as its share ends, and the trap may come later.

**Still open,** as part of E5.

[The related entry](bug-E5-started-by-ssh.md) has the design and names its tests.
