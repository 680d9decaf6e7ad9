# 183: a second MPICH program in one task dies of SIGPIPE

**Found by** a model that read the PMI server. `srun sh -c './a && ./a'` repeats it.

**Cause.** `strace` shows MPICH calling `shutdown` on its PMI socket as it ends. That ends the socket for the shell and its next program too, and nothing can open it again.

**Not fixed.** The step fails with exit code 141, so no result is wrong. The manual now says to give each program its own `srun`.

| option | against it |
| --- | --- |
| a pseudo-terminal, which `shutdown` cannot end | Every task of every step would use one of the machine's 4,096, which logins need too. |
| a pair of netlink sockets, which it cannot end either | It was built, and both programs ran. But each read takes a whole message, so PMI-2 programs hung, and a reader of single bytes lost the rest. A task's kind is not known before it starts. |
| a TCP socket, which its other holder can connect afresh after `shutdown` | That works on plain sockets. But a program that starts before it is done still dies, so the failure would only become rare. Every task would have a port. |
| `PMI_PORT`, where each program connects afresh | MPICH takes it only without `PMI_FD`, which other libraries need. Any account could connect, and its only secret is one number. |

**Test.** `TestRealMPITaskCanRunTwoMPICHPrograms` is expected to fail.

**Settled** in [the front ends](../front-ends-that-lose-nothing.md).
