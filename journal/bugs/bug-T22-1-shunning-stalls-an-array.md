# T22-1: shunning bad nodes stalled an array

**Found by.** A model tester, in trying a fix.

**How it showed.** Its tasks waited beside free nodes.

**Cause.** E18's first fix, 2978038f, took an unsuitable node for a witness, and could shun every free one.

**Fix.** In 2c09d699 the witness is of the same kind, and a second machine's streak ends the shunning. That brought T26-4.

[The related entry](bug-E18-node-fails-job-after-job.md) has the design and names its tests.
