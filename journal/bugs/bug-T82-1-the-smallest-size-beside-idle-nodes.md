# T82-1: a job took its smallest size beside idle nodes

`TestEveryFixtureOpensWhole/format-8.zip` failed once, on six cores with a load of 41. A job that may have one or two nodes was requeued, and ran again on one, though all four that suit it were idle.

**Cause, inferred.** It was promised 0.8 s after its requeue. The parent waits 0.5 s for a cluster's answers when it compares a job's sizes, and then goes on without them.

**Open.** It has not been repeated, and the test is unchanged. So a host that stalls at that moment can fail that test.
