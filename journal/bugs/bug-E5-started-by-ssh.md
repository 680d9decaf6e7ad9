# E5: what a script started by ssh was never stopped

**Found by** the developers, who are models.

**How it showed.** It ran beside the node's next job.

**Cause.** It descends from `sshd`, and has none of the job's marks.

**Fix.** A script of several nodes has `LC_TUTTI_JOB`, which Debian's ssh and sshd pass on by default. As a share ends, the owner's processes that have it get SIGTERM, and SIGKILL at the end of the job's grace. A fixed second lost a model tester's checkpoint (T22-7).

**Ways not taken.** Going by `SSH_CONNECTION` would kill the owner's own logins from that machine. A shim that rewrites the remote command breaks forced commands.

**Cost.** Each node of such a job reads its list of processes once at the end.

**What stays open.** What a trap starts after that node has been emptied (T22-9), an sshd that drops the variable, slices, machines outside the job, and the fence, which does not freeze such processes.

**Test.** `TestWhatAJobHasStartedBySSHEndsWithIt`, in which the test plays sshd. No real sshd was tried. `TestKnownWhatAScriptStartsThroughAServerOutlivesIt` is expected to fail.
