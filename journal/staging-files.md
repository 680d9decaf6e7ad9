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
