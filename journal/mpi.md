# One MPI world

## The problem

`srun ./model` started copies that each believed they were rank 0 of 1, and exited with 0. A program that sums its ranks printed `size 1 sum 0`
four times, on one piece and across a hetjob. In a hetjob, `mpirun -n 2 ./a : -n 2 ./b` put all four ranks on group 0's first node, and said nothing.

## One srun for all groups

A hetjob's `srun` used to start another `srun` in each group. Each numbered its own ranks, and knew nothing of the others' failures.

| option | against it |
| --- | --- |
| keep the inner `srun`s, and add a protocol between them | Ranks, fences, exits, labels and files would each need two levels. |
| the caller dials every node of every group | A site would have to let piece 0 reach all of another cluster's nodes, even for `srun --het-group=1 hostname`. |
| the caller drives every node, through each group's first (chosen) | That node copies bytes for its group. |

Rank numbers, a file for each group and `--kill-on-bad-exit` then needed no code of their own. We asked Slurm 22.05 for the details: ranks follow the
groups' numbers and not the order of the lines, a line without a command takes the next one's, `-o` carries on, and a group named twice is refused.
Groups are claimed in order, so two steps cannot wait for each other.

## Which interface to offer

Reading the program's libraries cannot tell, since it is often `python` or a wrapper. An option would leave the default wrong. So every task gets both.
PMI costs a socket pair. A PMIx server costs a process that reads the machine's topology, and most steps are not Open MPI. So tasks are told of a
port of ours, and a node's server starts when its first task connects. That also gives the one moment at which we know that a task needs
`libpmix`. If none loads, the connection is kept open while the step is stopped, because Open MPI 5 takes a closed one to mean that it is alone.

The server is the `libpmix` that the task has mapped, or else the system's. Debian's is 4.2 and conda-forge's Open MPI 5 brings its own, and a centre has a
dozen such modules.

## Loading libpmix without cgo

| option | binary | against it |
| --- | --- | --- |
| write PMIx's wire protocol in Go | static | It is private to the library, and has changed with each version. Not built. |
| `purego` in the one program | 32.07 MB against 31.91, and needs glibc's loader | The release would no longer run on any Linux. |
| always a second program | static, and 5.7 MB (2.2 MB packed) | `go build ./cmd/tutti` would give a Tutti without Open MPI. |
| the second by default, the third for the release (chosen) | both | A build tag, and 35 lines. |

Start-up did not decide it: `tutti version` took 12.9 ms linked dynamically and 14.1 ms statically (medians of 150 by turns, on a busy machine).

`libpmix` listens on loopback, and takes a caller's word for its user. Its namespace is therefore a secret. As we understand its handshake, a caller that
says nothing would still stall it. A socket filter could have shut strangers out, but Linux 7.3 refuses one on a TCP socket to anyone but root. TCP's MD5 signatures need no privilege.

## Failures

A rank that is gone ends the step if others have begun `MPI_Init` without it, or if it has not finalized. One that exits with 0 gets 5 s, as
some programs never finalize and all their ranks end together. `srun` returns that rank's code, where the highest would be the 143 of those it stopped.

## mpirun in a hetjob

| option | against it |
| --- | --- |
| give it a host file of all groups | `mpirun ./a` would spread over every group, and `a : b` is right only if each `-n` fills its group. |
| our own `mpirun` on `PATH` | `module load` comes before it. |
| `srun` reads the line of the `mpirun` that called it, and refuses (chosen) | It goes by the daemons' names. A group of one node needs variables that make `mpirun` call `srun` at all. |

## What went wrong

- **MPICH 5 refused to start** with both `PMI_SIZE` and `PMIX_NAMESPACE` set. We had assumed that each library ignores the other's. `MPIR_CVAR_PMI_VERSION` settles it.
- **Open MPI 5 crashed** where nodes share a host, as it finds no route to its own address. Open MPI 4 under `mpirun` crashed there too: two nodes' files in
  `/dev/shm` have one name. Both are given settings only in that case.
- **A refused `mpiexec` hung,** and Open MPI threw the refusal away. Writing it to `mpirun`'s own error file failed too, as `mpirun` then wrote over it. It goes to the job's.
- **A step that mixed libraries** completed one fence with both kinds of data. Fences are now kept apart by protocol.
- **Open MPI 4 printed "A system call failed during shared memory initialization"** on a busy host, and failed a full run of the checks. We had turned on libpmix's removal of the files
  that ranks register. We first guessed that a rank raced its own server, but pausing every rank before `unlink` showed nothing. Pausing only one showed it every time: libpmix 4.2 removes
  the files of all a node's ranks when the first finalizes. That removal is now off. The files are in the node's folder, which goes with the step anyway.

Separate hosts were four namespaces on a bridge, each with its own network, name, processes and `/dev/shm`. Five libraries ran across them under `srun`, and four under `mpirun`.

## Starting 1,024 ranks

The aim was half the time of Slurm 22.05's `srun --mpi=pmi2`. All runs are `benchmarks/mpi-start`, on an idle 32-core machine that plays 16 nodes of 64 ranks. Each figure
is the time until the last rank is ready, in ms, and each of the three is a round's median. The two sides took turns.

| ranks | Tutti | Slurm |
| --- | --- | --- |
| 1,024 of a bare PMI-2 client | 175, 196, 177 | 393, 384, 377 |
| 32 of MPICH 4.0, one for each core | 492, 516, 484 | 621, 613, 600 |
| 1,024 of MPICH 4.0, one run a round, before the last two changes below | 40,800, 42,200, 42,000 | 43,200, 42,600, 38,300 |

So the launcher's own time is 0.46 of Slurm's, and with a real MPICH the aim is missed: its ranks spin while they wait, 32 to a core, and no launcher matters. Starting 1,024
empty programs from 16 `xargs` takes 80 to 100 ms, which is the floor.

| change | 1,024 ranks | 64 on one node |
| --- | --- | --- |
| tasks started one by one | 307, 318, 295 | 201, 205, 208 |
| only eight at a time | 299, 271, 272 | 171, 179, 183 |
| only the table of descriptors grown once | 252, 238, 239 | 126, 123, 128 |
| both | 242, 245, 251 | 102, 99, 106 |
| the table grown before the shepherd has threads, on another machine | 235, 206, 232 | 67, 67, 70 |
| and eight threads, with less collecting | 247, 176, 211 | 49, 45, 45 |
| the same with two threads | 198, 199, 218 | 81, 83, 84 |

We had guessed that forking in turn was the cost. Most of it was the kernel: a process with threads waits for every CPU each time that its table of descriptors doubles.
The last two rows of the first column are within the noise, so the second column decided, as a real node runs one shepherd.
