# 5006: the outside check failed in CI, beside lanes that were compiling

**Found by.** CI, which refused ba01ddfe for it.

**How it showed.** Four starts were lost, ten or more answers took 2.0 to 3.5 s, and one charge passed its bound by under 0.1 node-seconds.
Of the alarms that CI printed, all but one fell within the same eleven seconds, and they struck the parent and all three clusters, which share only the machine.

**Cause.** Inferred, since CI printed neither the record nor the check's notes on the machine.
The step began with the other lanes, while they compiled everything on the other 24 cores of a virtual machine.
Of four local runs of that layout, the two that failed in this way both had such notes: flushes of up to 0.96 s, and in one a host that kept a CPU for up to 1.5 s. The two that passed had none.

**A wrong guess.** That cores of its own would shield a lane. They do not shield it from the disk's queue, nor from a host that has fewer free cores than the machine asks for.

**Fix.** The step runs before the other lanes begin, on the same eight cores, with the same seed, load and rules. The benchmarks moved to the lane that it left.
Excusing alarms near a stall was the other choice, and would have hidden a stall that Tutti causes itself.

**Test.** `.ci/run`. A host that is busy with others' work can still fail it.
