# A stopped MPI step was charged for a second or two more

**Found by** [the outside check](../the-check-after-the-corrections.md). Some process outlived such a step by 1.4 to 2.5 s, and we did not know which.

**How it showed.** We stopped 50 two-node steps within 0.5 s of their start, on four cores of a busy machine of 32, and sampled each of their processes every 20 ms.
Two jobs lingered for 0.7 and 0.8 s, and the median was 0.05 s. In one the last process was Tutti's PMIx server, and in the other an MPICH rank. Each was runnable, and bound to a single CPU that was not one of the four.

**Cause.** Both use hwloc, whose x86 part binds the process to each of the machine's CPUs in turn. On a CPU that is busy with other work it waits its turn, even to die. The earlier search had looked for processes that slept in the kernel, and these never did.

**Fix.** The server now leaves that part of hwloc out. It had bound itself 33 times.

**What stays.** A rank does the same inside its own library. It is the job's process, and keeps the node, so the charge is right. Where a job has its machine to itself, no other work is there to wait for.
The check takes a rank to be dead once its task is, so it can still call that an overcharge on a shared machine. We did not reproduce a delay as long as the check's.

**Test.** `TestThePMIxServerBindsItselfToNoCPU`.
