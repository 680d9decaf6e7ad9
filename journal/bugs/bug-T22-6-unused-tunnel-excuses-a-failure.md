# T22-6: a broken tunnel that nobody used counted as a cut

**Found by.** A model tester, in trying a fix.

**How it showed.** A script's own failure was put down to the network.

**Cause.** E11's fix left word of every broken tunnel.

**Fix.** In 2c09d699 only one with a connection does. That brought T26-1.

[The related entry](bug-E11-failure-in-a-cut.md) has the design and names its tests.
