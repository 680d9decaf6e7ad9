# T22-8: a job started before anyone had looked for its receipt

**Found by.** A model tester, in trying a fix.

**How it showed.** It ran again, though its fence was being kept for that look.

**Cause.** The plan took the fence for a mere time, which had passed.

**Fix.** The job waits until the fence is lifted, which costs about 5 s.

[The related entry](bug-E1-completed-on-a-silent-machine.md) has the design and names its tests.
