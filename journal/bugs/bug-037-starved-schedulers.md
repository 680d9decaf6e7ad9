# Losing a leader cost a start on a starved machine

**Found by** model helpers' benchmarks, at load averages of 45 to 90 on 32 cores. It is still open.

**How it shows.** A leader is killed as arming begins, and the workflow is promised again. Nothing starts alone, and nothing is lost.

**Cause.** The new leader has until T + 4 s to hear its agents, arm and pass on the go. In [those runs](../transport.md) single batches took 2.6 to 2.8 s, which take milliseconds on a core of their own.

**Why it stays.** A process that gets no processor is a paused one, so these are several faults at once. No protocol can start work by a deadline if those who must agree do not run before it. To start later would break the
bound of 5 s, and to start without agreeing would break "together or not at all". We did not look for further savings in a new leader's work.

**Test.** `TestAStartOutlastsItsLeaderOnAStarvedMachine`, which is expected to fail.

**Later.** No saving could close it. Go needs word from a leader of each cluster after its nodes are armed, and before T + 4 s. Whatever that costs, there is a share of a processor that does not pay for it, down to none at all.
The parent then sees just what it would if the cluster had lost power, when starting the others would start them alone. Promise 1 lists this among the causes of a missed T.
