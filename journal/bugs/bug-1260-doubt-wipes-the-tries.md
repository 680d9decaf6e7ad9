# A job that brought down a machine and exited with 0 was never held for its tries

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1160-completed-beside-a-silent-machine.md) that caused it. It lost eight machines and went on.

**Cause.** A job that may have completed is marked by a count of no tries. When the machine showed that it had failed, the job was released with that count.

**Fix.** The try is counted first, and the count is put by for as long as the doubt lasts. At the fifth the hold stays.

**Test.** `TestADoubtThatEndsAsALossKeepsItsTry`, for a workflow. The tester's script shows it for a job.

**Cost.** One more optional field in a ticket.
