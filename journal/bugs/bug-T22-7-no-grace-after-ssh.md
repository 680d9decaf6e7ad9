# T22-7: what a script started by ssh had no grace

**Found by.** A model tester, in trying a fix.

**How it showed.** It lost its checkpoint.

**Cause.** E5's fix killed such processes a second after their SIGTERM.

**Fix.** They get the job's grace.

[The related entry](bug-E5-started-by-ssh.md) has the design and names its tests.
