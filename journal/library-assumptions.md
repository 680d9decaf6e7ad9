# What the code assumes of its libraries, and of Slurm

Tests show what a library did on the inputs that we thought of. So we listed what each package relies on, and looked for
it in the source of the version that we build with. Where the source left a doubt, we ran it. Each **wrong** row has a fix
and a test.

## Raft 3.7.0

| We assume | Stated in | Verdict |
| --- | --- | --- |
| Storage messages are handled in order, and their responses wait for the sync | `raft.go`, `AsyncStorageWrites` | holds: one write at a time, and `waiting` keeps the order |
| Appends and heartbeats may leave before the leader's own write | `raft.go`, `send` | holds. Vote requests may too, and we hold those back for recovery |
| A storage message has no term unless the hard state changed, and the commit index needs no sync | `rawnode.go`, `newStorageAppendMsg`, `MustSync` | holds |
| Only saved entries are given to apply, and none while a snapshot waits | `rawnode.go`, `applyUnstableEntries` | holds |
| `Entries` may count sizes in its own way, and stop early | `storage.go`; `log.go`, `slice` | holds. Any error but `ErrCompacted` panics, which is why a failed read gives a blank and trips the fuse |
| Reads are confirmed in order, so the last ticket stands for all before it, and a dropped heartbeat answer loses none | `read_only.go` | holds: an answer carries a position, and later heartbeats repeat it |
| A follower that is never ticked refuses votes until `ForgetLeader` | `raft.go`, `Step`, `MsgForgetLeader` | holds, unless reads use leases |
| Forgetting the leader for one vote is safe, and its next heartbeat undoes that | `raft.go`, `stepFollower` | holds: only `lead` is cleared, and no term or vote |
| Two pre-candidates grant each other's pre-votes, and a grant changes nothing | `raft.go`, `Step`, `canVote` | holds, and is why one of them drops the other's. To Raft that is a lost message |
| A made-up answer from a later term makes a leader step down | `raft.go`, `Step` | holds, but is not a documented way |
| Removing and adding a voter resets its progress, and commits nothing new | `raft.go`, `switchToConfig` | holds for odd groups, which the site file demands. It does try to commit in between. Not documented either |
| The silenced logger hides no exit | no `Fatal` call in the package | holds |
| A proposal by a replica that has lost the lead goes nowhere | `raft.go`, `DisableProposalForwarding` | **wrong**: by default it is sent on to the new leader. We found no path on which the host does that |

## Pebble 2.1.7

| We assume | Stated in | Verdict |
| --- | --- | --- |
| A folder that opens holds every write up to some point | `version_set.go`, `load` | **wrong**: see below |
| `Commit(Sync)` is atomic, and returns after the sync | `commit.go`, `Commit` | holds. A batch can be read sooner, but rows come only from committed entries |
| `SeekPrefixGE` finds only that very key | `iterator.go`; `comparer.go`, `DefaultSplit` | holds: the prefix is the whole key |
| Level 0's filter serves every level, and the last level's is read only on request | `options.go`, `FilterPolicy`, `UseL6Filters`; `file_cache.go` | holds |
| An upper bound is left out, and one snapshot serves all the scans of a `Details` call | `options.go`, `UpperBound`; `db.go`, `NewSnapshot` | holds, so the bound is the last key with a suffix |
| A seek clears an iterator's error | `iterator.go`, `SeekPrefixGE` | so it does, and `Get` looks after each |
| A range deletion gives space back | `options.go`, `FlushDelayDeleteRange` | only after the next flush, so an idle replica keeps it |
| A failed write ends the program, unless it is hidden | `db.go`, `version_set.go`: `Fatalf` | holds, and is why the fuse exists |
| A missing or short table is refused | `open.go`, `checkConsistency` | holds |

### A gap in the middle

Pebble stops reading its manifest at the first bad record, since a crash can tear the last one. If that record was a flush,
and the flushed log file has been reused, it opens the older tables and replays the newest log file over them. We saved rows
`a` to `l` in twelve writes, changed one byte of the manifest, and read back `defghijkl`, with no error and the log's
position intact. Recovery compares only log positions, so that replica could have led, and sent the gap to the others.

| Option | Verdict |
| --- | --- |
| Read the manifest ourselves first | A damaged last record looks just like a torn one. |
| Count writes with a merge operator | It needs a new merger, whose name old tables do not have. |
| Each write sets a numbered key and deletes the one before | Chosen, and the only one built. A gap leaves two keys, or takes the identity with it. |

In memory, over five rounds of 60,000 writes on a busy machine, a write took 232 to 334 µs with the chain and 223 to 341 µs
without. Opening took 31 to 55 ms, against 7 to 41 ms. A folder from the first release has no chain until its next write.

The gap needs a narrow moment. On a running site we damaged a replica's manifest seven times, and never hit it. Five times a
compaction had since deleted tables, so Pebble refused the folder itself. Twice it opened, and the one that we compared was whole.

## Connect 2.2.0 and net/http

| We assume | Stated in | Verdict |
| --- | --- | --- |
| An HTTP error status means that the code is the scheduler's own | `protocol_connect.go`, `unmarshalResponseError`; `protocol.go`, `httpToCode` | **wrong** if the body is lost: "no such job" became a final `unimplemented`. The other guesses are retried, or right |
| net/http resends a call only if the server has not seen it | `h2_bundle.go`, `canRetryError`; `transport.go`, `shouldRetryRequest` | nearly: it also resends after a stream's protocol error. A repeat is harmless, since the client makes them too |
| Messages have no size limit but ours | `option.go`, `WithReadMaxBytes` | holds only because both ends set it: the default is 4 MiB |
| A limit on a request's ids bounds its answer | nothing does: we set no `WithSendMaxBytes` | **wrong** for `Details`, where an answer [could have 1 GiB](command-line-speed.md) |
| `WithCompressors()` turns compression off, so a body's length bounds its memory | `option.go` | holds |
| A codec's error is `invalid_argument`, and an oversize body `resource_exhausted` | `protocol_connect.go`, `UnmarshalFunc` | holds |

## Linux and Go, for a job's connections

| We assume | Stated in | Verdict |
| --- | --- | --- |
| `TCP_RTO_MAX_MS` takes 1 s and 120 s | `tcp.c`, `do_tcp_setsockopt` | holds: those are its very bounds |
| It may be changed on a live socket | its commit, 54a378f4 | discouraged there, because the tries run out sooner. So `TCP_USER_TIMEOUT` is set first, and cleared last |
| Probes of a closed window give up by count, even with a time limit | `tcp_timer.c`, `tcp_probe_timer` | holds, and is why the pace is never brisk for them |
| A nil entry in `ExtraFiles` is a closed descriptor in the child | `os.ProcAttr` | holds |
| A listener's `File` stays open when the listener is closed | `net.TCPListener.File` | holds, so a hetjob's port is never free in between |

## Slurm

We ran the same scripts on Tutti and on Slurm 22.05.8, with an accounting database and four nodes on loopback: 32 shapes of
`srun` in three kinds of job, a hetjob, array dependencies, and about 50 queries. Tutti follows 24.11, which we could not run.

| We assume | Slurm 22.05 | Verdict |
| --- | --- | --- |
| A job's `--ntasks-per-node` packs a smaller step | `srun -n 4` in `-N 4 --ntasks-per-node 2` puts one on each node | **wrong**: we used two nodes, so `srun -n $SLURM_NNODES cp ...` missed half |
| Block and cyclic order, `-x`, `-r`, labels, input, exit codes, `-K` | the same | holds. A missing program gives 2 there and 127 here |
| More tasks than CPUs run; `--ntasks-per-node` is always kept; `-w` narrows a step | refused; ignored if the number of tasks disagrees; does not | differs, and is now in the manual |
| `afterok`, `afternotok` and `afterany` on an array, a task, `_*` and a cancelled array | the same jobs ran or were cancelled | holds |
| `SLURM_ARRAY_TASK_*`, for `3,7-9` and `0-10:4` | the same | holds |
| A hetjob's script needs only its own group's nodes | it has `SLURM_JOB_NODELIST_HET_GROUP_n` for all | differs. Nodes can be swapped after go, and a stale list would name another job's. The manual gives an `srun` for it |
| `sshare` and `sacctmgr show user` begin with the cluster | with the account, and the user | **wrong**: `cut -f1` gave a cluster |
| `sshare -h` asks for help | it drops the header, though the manual page does not say so | **wrong** |
| A date has a year | `sacct -S 0105`, `01/05`, `01.05` | **wrong** |
| `sacct`'s widths, `-b`, `-p`, `-P`, an unknown id | the same | holds |
| `sacct -l`, `-T`, `-j 7.batch`, `Eligible`; `sacctmgr show qos` | answered | refused here, with a message |
| `SLURM_RESTART_COUNT` counts attempts | not run. A job that never started has nothing to restart | **wrong**: a job whose start was given up had a count at its first run. It now [counts runs](counting-restarts.md) |
| `DerivedExitCode` is the script's; a queued job has no `NCPUS` | the steps' highest; those asked for | differs, and left: Tutti records no steps |

## Known flaws in what we build with

`govulncheck`, with the database of 5 November 2026, finds 13 flaws that a build with Go 1.26.8 can reach, all in the
standard library. One can crash an HTTP/2 server, and the database has them all mended by Go 1.26.10. Checked as
for Go 1.27.3, it finds none. No flaw in another module is reachable. So [the release](the-release-build.md) is built with that.

## Plumbing

We looked for hand-written code that a library would do better, with `go fix`, a search for repeated lines, and by reading
the transport, gateway, client and store. We replaced none. The frames are pooled and batched, the retries follow a leader,
and the atomic file writes also sync their folder, in a dozen lines.
