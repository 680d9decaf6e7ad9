# Staging files

## The problem

Across sites Tutti started the pieces together, and left their data to the user. A reviewer moved 2 GB with a `prepare` command: that kept charged nodes, could not resume, and brought nothing back.

Files must be read and written as their owner at each end while the job has no nodes. A scheduler's machine need not see the users' folders, and need not run as root.

## Who reads and writes

Only the chosen design was built. The rest is argument.

| Option | Against it |
| --- | --- |
| The `tutti submit` command | It has gone when the results come, and when a dependency has made the inputs |
| The parent's machine | It may see no folder and have no rights, and a hung file system would sit beside Raft |
| A small job of the user's on each side | It waits in two queues, holds nodes, and is charged |
| The piece's own nodes, in its lead | That is `prepare`. The time must be known beforehand, and the nodes are idle meanwhile |
| New transfer daemons on machines that admins name | Nothing works until each site has set them up |
| **Any agent of the cluster, in a process with only the owner's rights** | It uses some of a node that another job has |

That is how `tutti output` already reads files. On a cluster that keeps its Slurm the bridge's machine stands in, as it does there.
The process is handed its connections and no credential. The transfer's id picks the agent, so no scheduler need remember one.

## How it joins a workflow's life

I first meant to make it a phase of the hold, beside prologs. But a lead must be known when T is promised, and nobody knows how long 100 GB will take. So it comes before the queue, and after the archive:

- **Inputs keep the ticket closed,** as a dependency does. That is one saved number. Holding, arrays, throttles, deadlines and the place in the queue follow with no new rule. The price is that the job reserves nothing while it is copied.
- **Results keep the workflow dying,** as its epilogs do, so dependents and throttles wait. The verdict is saved in a row of its own, and the archive says `running` until the copy is over.

Keeping the workflow live for its results looked simpler. But a cluster queues a completed part again until the parent has given its verdict, so that would have kept nodes from lower jobs. Every call that changes a live workflow would also have needed a new case.
Once archived, it cannot run again, whatever goes wrong.

If results cannot come, the job fails. `completed` would be untrue, and a hold would suggest a release, which runs it again.

**Nobody but the parent knows of a transfer.** It repeats one order to each end every second, and an end that misses them for 15 s stops. So children, bridges and hosts save nothing, and have no recovery to get wrong.
A new leader simply orders everything again. A host needs no guest either, which is what lets inputs come before one exists, and `tutti fetch` work long after.

## The copy

| Question | Chosen | Instead of |
| --- | --- | --- |
| Which library? | `os.Root`, `crypto/tls` and `crypto/sha256`, under a small protocol | `rsync` must be installed, uses one connection, and trusts its peer's names. `rclone` and SFTP pay round trips for each file, and cannot check part of one |
| What says that bytes are already there? | The hash of each block of 256 kB, taken now | Size and time, which two different files can share. The price is that both ends read everything again after a cut |
| What does a resumed try remember? | Nothing. It hashes the partial file | A log of blocks, which a power cut can put ahead of the disk |
| How does an ensemble send its bytes once? | The parent names the last folders that got those paths, and the receiver offers their hashes | A store by content at the host, which needs a place, a quota and a collector, and makes the sender hash a whole file before its first byte |
| What does the host's quota bound? | One piece's inputs | The sum. Tutti deletes nothing, so it cannot know what is left there. The account's disk quota does |

Two writers of one partial file need no lock, which some parallel file systems lack: its name has the source's size and times, so they write the same bytes.

A link is taken only if its target is clean and stays in the named path, and its folder was listed as a real one. A check of the text alone passes `a -> .` and then `a/b -> ..`, which leads out.

## The path

[The tunnel](the-tunnel.md) is decrypted and encrypted again at four replicas, for 1.8 ms of CPU a megabyte at each. A transfer takes the same route, since that is the only one that firewalls must allow.
But each hop leaves TLS once it has checked who calls, and the kernel splices the bytes. The two ends run TLS themselves, with a key that is made from the transfer's token.

## Figures

[The manual, as it then was,](figures-of-many-commits.md#staging) has the table. The machine had a load of 130 to 240 on 32 cores throughout, so every figure that depends on CPU is poor and noisy. The two of `rsync` on a large file are from an earlier run on the same day.

The kernel had no `netem`, and a proxy that delays bytes hides TCP's windows. So `benchmarks/longlink` delays packets in a TUN device. Eight plain streams then reach only 240 MB/s, since each may have 4 MB unacknowledged.

- **A large file at 90 ms** has 87 to 89% of that. The difference is nearly all the start: by count, a try takes about eight round trips before its first block, for the call back, two TLS handshakes, the welcome and the list.
- **Small files miss the goal.** For 100 MB that same start is half of the time. For 1 GB I have not found the cause. The likeliest is that one goroutine looks for each file before it is asked for, and that all are made in one folder.
- **Loopback misses the goal,** at 280 to 390 MB/s. All processes together took 8.4 ms of CPU for each megabyte, and were given about 2.6 cores. The two ends take 5.4 ms, of which SHA-256 is 1.2, and the four replicas 3, against 7.2 for a tunnel's.
  That would allow 1,000 MB/s on nine idle cores, which nobody has measured. One file in memory could be written at only 1,400.
- **Promises** share no connection with the bytes, but they do share the link's queue. Two runs disagree on whether that matters.

Tunnels do not use the spliced path yet. A pilot's call that a follower passes on, and a board that turns a call away, both assume TLS all the way.

## What went wrong

- **Buffers hid a gigabyte.** With leaders and agents killed six times in a copy of 3 GB, loopback carried about 1 GB more for each hop. I had thought that a cut loses only the blocks in hand. But where the receiver is the slowest, every socket on the way is full.
  The receiver now asks for at most 64 MB at a time, or a 32nd of the whole. So a cut costs that much at worst, which is over a quarter of a transfer below 256 MB.

A model that had not written the code found four more, each on real processes:

- **An array was `completed` before its results were home.** Its state is a tally of its tasks, which read the withheld verdicts. My explorer had no arrays. It has now.
- **A restore copied old results over newer files.** I had thought a repeated copy harmless, since it is for a new leader. After a restore, days may lie between. Such a copy is now left to `tutti fetch`.
- **A machine that could not see the folder of submission made one,** and the job completed with nothing at home. Only the piece's folder is made now, and the other is looked for before the run.
- **A paused receiver wrote over a finished job's files.** The third invariant holds only while the file is partial: the next try renames it, and the paused one still has it open. I had checked for a pause once for each block, and small files are nearly always between that check and their write.
  The check now comes just before each write and rename. That leaves a pause between the check and its system call. A partial file for each try would close that for writes, but would make every resumption a copy, and open the same gap for renames.

Its second round found two with no fault at all. An array whose tasks each updated a file of their inputs lost 23 results of 24, since every task's copy put the old files back. That is refused now. Copying an array's inputs once would be better, but tasks may have dependencies of their own.
And a copy within one folder rewrote its owner's absolute link as a relative one, because only files were checked for being the very same.

On an idle machine with 32 cores, six later runs on loopback took 1.2 to 1.3 s for 2 GiB, but for the machine's very first, which took 9.4 s. So the miss on loopback was the crowded machine's.
