# The bridge changed another account's job that had its pulse's name

**Found by** a tester, which was a model. Another account submitted held jobs with the pulse's name. In one run of two the bridge, as root,
wrote its deadline over their comments, and its own pulse missed that renewal.

**Cause.** Three places decided which job is the pulse. The reaper and the bridge's core asked for root's. The client that renews it took the last
pending job with the name, and its check before `scontrol update` compared only the name.

**Fix.** One function now says whose a job is, for the scan and the reaper. A pulse or a reaper's starter that is not root's is a stranger's
job, so it is neither renewed nor cancelled. Every change to a job checks its owner as well as its name.

**What is left.** A job that someone gives the name of a pilot or a probe, with this site's own word in it, is still cancelled as a stray. Those
belong to any user, and a bridge that has forgotten a hold cannot know whose its pilots were. Putting the owner into the name would not help,
since anyone can copy that too. Only the job of the one who chose the name is affected.
That breaks no promise, since the manual gives such names to the bridge, and nobody else's job is touched.

**Test.** `TestAnotherAccountsJobIsNeverThePulse`. `TestBridgeModelAnswersAsSlurmDoes` shows on real Slurm that a cancel with the wrong owner does nothing.
