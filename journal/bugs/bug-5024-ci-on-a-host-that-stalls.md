# 5024: CI failed while its machine's host kept its CPUs

**Found by.** CI, which refused c261a5a2. `outside`, six Slurm tests and one other test failed, all of which had passed on that commit an hour before.

**How it showed.** In the outside check's record, leaders and followers of all five groups logged batches of 1 to 5 s from its sixth second on, and four of them lost their leaders within 4 s. The check's own probe, which only writes a line and flushes it, was held up for over 0.3 s on 90 occasions. The one Slurm test whose output survives has the same batches, and two groups that lost their leaders together, a minute after its last fault.

**Cause.** Two, of which the first is inferred, since CI kept too little of its output.
- **The host.** Over that machine's four hours the kernel counted 29,500 CPU-seconds as stolen, and 1,900 as waits for the disk. We then watched it. For half an hour it lost nothing with 20 cores busy. Then, with no more load, it lost 8 to 24 of its 32 cores for minutes on end, with lulls of up to half a minute. The Slurm tests also ran while 14 other cores compiled and linted, which [5006](bug-5006-outside-check-beside-busy-lanes.md) had found to make that worse.
- **Real races,** which the stalls brought out: 6400 to 6404, 6500 and 6501. Through 6401 one Slurm test could end the jobs of all the others.

**A wrong guess.** The disk, because of the slow flushes. A probe whose CPU is taken away looks the same. Next, that the host explained every failure.

**Fix.** No test, limit, seed or load has changed, and each step that judges time has the cores that it had. Those steps now begin once the others have ended, and once the host has given the machine its CPUs for a minute, for which CI waits until minute 55 at most. Each step's heading says how much the host kept, so the next such failure need not be inferred. A run takes about seven minutes longer.

**Not chosen.** Running a failed step again, or skipping it, when the host had stalled: that would have hidden those races.

**Test.** The wait was tried by hand, with a false count of stolen time. A host that begins to stall in the middle of a step still fails it.

**Afterwards.** One full run passed, after waiting out a stall. In the next the host began to stall just after the Slurm tests had begun, and kept 6,263 CPU-seconds from that step. Seven tests failed. One showed [T42-3](bug-T42-3-guard-asks-only-once.md), and one [5026](bug-5026-signal-at-a-scripts-first-instant.md). In three, a command of Slurm's or Tutti's got no answer. We did not trace the other two, which were a lost save and a promised start that did not come nearer.
Ten other tests failed too, while it kept 12,756 CPU-seconds from their step. Its lulls that day lasted up to eight minutes, so CI now wants six calm ones once it has seen a stall.
Run again by themselves, all but one of the seventeen passed. That one gave up on a `scontrol` again in a stall, and passed in a calm minute.
