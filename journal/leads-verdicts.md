# Leads on stage-ins, requeues, node programs and verdicts

Model testers left these, and a model checked each. "Read" means that only the code was.

| Lead | What became of it |
| --- | --- |
| `tutti requeue` in a `prepare` does nothing | Fixed earlier: it is refused |
| A replacement's stage-in lacks its number | Read: fixed with F6 |
| The stage-in after `restart-piece` is free | Read: none is run (T9-4), and a replacement's is charged (T9-6) |
| A failing replacement is tried each second | Read: every 10 s since T18-1 |
| `booking_node_hours` and `max_job_limit` ignore a `prepare` | Fixed as [5205](bugs/bug-5205-stage-in-outside-caps.md) |
| A trap that requeues repeats a workflow | Shown, and fixed as [5200](bugs/bug-5200-trap-repeats-a-workflow.md) |
| A release in the grace of `requeue --hold` does nothing | An admin's own release worked on a real site. Read: an owner's is now refused |
| On Slurm, a task on another machine cannot requeue | Read: it gets an error, and the manual says to ask in the script |
| With `continue`, a step starts while the old task runs on a cut-off node | Read: so it does, from the node timeout until the fence, which is 80 s by default. Not shown, and not changed |
| A `replace` job that fails under a paused agent runs again | Read: the contract spares only an exit with 0 |
| A preemptible `replace` job gets none of a reservation's idle nodes | Read: so it is. It waits, and is then requeued. Not shown, and not changed |
| A late replacement warns only its own ranks | Read: the others have had their warning |
| Replacements' prologs drain a cluster | Fixed as [5204](bugs/bug-5204-replacements-drain-a-cluster.md) |
| Epilogs with no prolog | Read: one is owed from before its prolog begins, so a crash in between gives that |
| Output in the grace is lost under `srun` and `srun --jobid` | It does not repeat on a real site |
| `scancel -s USR1` misses `srun --pty` | It does not repeat on a real site |
| Parallel `srun`s fail at 64 visits | Read: that limit is for one owner on one machine, and the error names it |
| A hung try of `ready` | Fixed as [5203](bugs/bug-5203-hung-try-of-ready.md) |
| An epilog that fails in a reboot is not repeated | Read: it ran and failed, and the drain says so |
| A piece that ends first wipes a partner's scratch | Read: fixed with F33 |
| Stale GPU numbers after an edit | Read: a prolog now has its scheduler's count |
| `ready` commands share F115 | Fixed with that |
| A credential that root copies is unreadable | Not checked |
| Files in `/dev/shm` outlast a slice | Read: Tutti removes only its own. An epilog can remove the rest |
| A reboot during `restart-piece` skips the prolog | Fixed as [5202](bugs/bug-5202-reboot-in-a-restart.md) |
| A moved script has a fresh `TUTTI_LEADS` | The first value would name a lost machine, so the manual was corrected |
| A stopped job never runs its handler | Fixed as [5201](bugs/bug-5201-stopped-script-has-no-grace.md) |
