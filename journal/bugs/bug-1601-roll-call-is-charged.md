# A job paid for the wait for a node that did not answer

**Found by** a tester, which is a model, as a lead. A developer, also a model, reproduced it on real processes. No release has it.

**How it showed.** A script of 4 s on four nodes, one of them paused, was charged 22 node-seconds.

**Cause.** A watchdog calls the roll of its script's other nodes, and waits 1.5 s for one that is silent. It dated the script's end after that, and every node counts for as long as the script.
The lead blamed the late word of the silent node, which adds nothing.

**Fix.** The end is dated when the script's last process has gone.

**Test.** `TestTheRollCallIsNoPartOfAScriptsLength`.

**Cost.** None.
