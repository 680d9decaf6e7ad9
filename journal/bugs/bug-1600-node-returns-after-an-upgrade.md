# A node that returned after an upgrade was charged for all its silence

**Found by** a tester, which is a model, as a lead. A developer, also a model, reproduced it on real processes.

**How it showed.** A script of 4 s on four nodes completed under the last release while one node's agent was paused. After the upgrade that agent returned, and the charge went from 16 node-seconds to 58.

**Cause.** [The bounds on a node that stands by](bug-1004-late-end-charged-for-the-silence.md) rest on the script's end and the count of its nodes. The last release saved neither for an ordinary job.

**Fix.** A new leader derives the first from the script's length if that has been charged, and otherwise the second from the host list. A share that was given up, and whose watchdog is too old to say when it was told to stop, is charged no grace.

**What failed.** At first no end without that time had a grace. That also took it from shares that were in touch, and two older tests showed it.

**Test.** `TestANodeThatReturnsAfterAnUpgradeIsNotChargedForStandingBy`.

**Cost.** Such a node's real grace, at most 5 s, is free.

**Not explained.** Another tester's one run of the same case, on busy cores, was charged 21.9. The next, on idle ones, was charged 16.1. The script may really have taken longer.
