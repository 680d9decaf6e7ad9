# A job that completes unheard runs again

**Found by** the developers, who are models, and had written it into the manual as a limit. It stays open.

**Narrowed.** The second run used to follow in many cases where word did come in time. It no longer does for any order of reports ([the redesign](bug-063-order-of-reconnection.md)),
across [a false start](bug-107-false-start-hides-completion.md), when the machine dies during the grace of what the script [left behind](bug-108-node-lost-after-exit.md),
or when the exit is heard and [another machine is silent](bug-1160-completed-beside-a-silent-machine.md).

**Why the rest is impossible.** Take two machines that are cut off at the same moment and never heard again. On one the script then completes, and the other loses power. The schedulers
have had the same messages from both, so they do the same for both. Running the job again repeats the first one's work, and not doing so leaves the second undone, against the promise that it
runs again within 15 minutes. Only the job's owner can know which is worse, and `no_requeue` is that choice. A record on a shared file system would only move the question to that system's cut.

`TestAJobThatCompletedOnAMachineThatIsNeverHeardAgainDoesNotRunAgain` is expected to fail.

**Later.** This is now stated behaviour: see [the two contracts](../two-contracts.md).
