# Journal

Each entry has one decision: the problem, the options with their numbers, and what failed. An entry keeps the names and
figures of its day. The [manual](../README.md#documentation) says what holds now, and [vocabulary](vocabulary.md) lists the words that have changed.

| topic | entries |
| --- | --- |
| Agreeing on a start | [agreeing without a chase](agreeing-without-a-chase.md), [agreeing in milliseconds](agreeing-in-milliseconds.md), [two round trips](two-round-trips.md), [gate on agents](gate-on-agents.md), [late appointments](late-appointments.md), [ending a workflow](ending-a-workflow.md), [partner sites](partner-sites.md), [guests](guests.md), [the tunnel](the-tunnel.md), [last bytes](last-bytes.md), [starts that can still be lost](starts-that-can-still-be-lost.md), [many starts at once](many-starts-at-once.md), [rest after a failed move](rest-after-a-failed-move.md), [the slow agreement](the-slow-agreement.md), [answering a nudge](answering-a-nudge.md) |
| Who starts when | [waiting for a turn](waiting-for-a-turn.md), [joint starts](joint-starts.md), [reach](reach.md), [choosing](choosing.md), [bookings](bookings.md), [waiting outside the queue](waiting-outside-the-queue.md), [maintenance windows](maintenance-windows.md), [nodes that lie together](nodes-that-lie-together.md), [forecasts](forecasts.md), [specifying the plan](specifying-the-plan.md), [one order of workflows](one-order-of-workflows.md), [undecided room](undecided-room.md), [rank and usage to come](rank-and-usage-to-come.md), [whole changes](whole-changes.md), [evicting](evicting.md), [reservations](reservations.md), [deadlines](deadlines.md), [caps](caps.md), [excluding nodes](excluding-nodes.md), [slices](slices.md), [order that cannot be kept](order-that-cannot-be-kept.md) |
| The planner's speed | [planner timeline](planner-timeline.md), [lazy passes](lazy-passes.md), [planning many kinds](planning-many-kinds.md), [work on the loop](work-on-the-loop.md), [the longest batch](longest-batch.md), [setting jobs aside](setting-jobs-aside.md), [every call](every-call.md), [surveys that follow change](surveys-that-follow-change.md), [why the plan misses its goals](why-the-plan-misses-its-goals.md) |
| Replication, network and time | [replicating rows](replicating-rows.md), [demoting a replica](demoting-a-replica.md), [adding and moving replicas](adding-and-moving-replicas.md), [lost and old disks](lost-and-old-disks.md), [sessions](sessions.md), [transport](transport.md), [detours](detours.md), [site clock](site-clock.md), [finding the leader](finding-the-leader.md), [failing over in round trips](failing-over-in-round-trips.md), [data that has gone back](data-that-has-gone-back.md), [vouching for clocks](vouching-for-clocks.md) |
| Failures, as designs | [a copy of the log](a-copy-of-the-log.md) |
| Scale and load | [relays](relays.md), [booting many agents](booting-many-agents.md), [an idle agent](an-idle-agent.md), [scaling to the federation](scaling-to-the-federation.md), [sixteen thousand a second](sixteen-thousand-a-second.md), [admission](admission.md), [bounding callers' work](bounding-callers-work.md), [limits and metrics](limits-and-metrics.md), [turnover](turnover.md), [where the time goes](where-the-time-goes.md), [a step that is ready](a-step-that-is-ready.md), [memory](memory.md), [stowing scripts](stowing-scripts.md), [copying all the rows](copying-all-the-rows.md), [command line speed](command-line-speed.md) |
| Nodes that fail | [silent machines](silent-machines.md), [arbiters](arbiters.md), [searching for a receipt](searching-for-a-receipt.md), [failed launches](failed-launches.md), [counting restarts](counting-restarts.md), [two contracts](two-contracts.md), [one way to a loss](one-way-to-a-loss.md), [declaring what exits mean](declaring-what-exits-mean.md), [nodes that cannot launch](nodes-that-cannot-launch.md), [a doubt about a limit](a-doubt-about-a-limit.md), [leaving a job that runs once alone](leaving-a-job-that-runs-once-alone.md), [limits that stay](limits-that-stay.md) |
| Preparing nodes | [phases](phases.md), [staging files](staging-files.md), [what a copy may replace](what-a-copy-may-replace.md), [a job's two ends](a-jobs-two-ends.md), [a job and its epilogs take turns](epilogs-wait.md), [closing known rows](closing-known-rows.md), [taking nodes out](taking-nodes-out.md), [switching machines off](switching-machines-off.md) |
| Coupled applications | [services and needs](services-and-needs.md), [stopping in order](stopping-in-order.md), [outliving a node](outliving-a-node.md), [campaigns](campaigns.md), [mending chains](mending-chains.md), [looking inside](looking-inside.md), [interactive jobs](interactive-jobs.md) |
| Scripts and steps | [watchdog](watchdog.md), [a start is an exec](a-start-is-an-exec.md), [a launch ahead of its start](a-launch-ahead-of-its-start.md), [nothing outlives a job](nothing-outlives-a-job.md), [what a script inherits](what-a-script-inherits.md), [signals](signals.md), [steps](steps.md), [srun on PATH](srun-on-path.md), [nodes of other groups](nodes-of-other-groups.md), [MPI](mpi.md), [what a node keeps of a job](what-a-node-keeps-of-a-job.md), [front ends that lose nothing](front-ends-that-lose-nothing.md) |
| Slurm | [Slurm scripts](slurm-scripts.md), [Slurm commands](slurm-commands.md), [a bridge to Slurm](a-bridge-to-slurm.md), [agreeing with real Slurm](agreeing-with-slurm.md), [Slurm in the simulator](slurm-in-the-simulator.md), [coupling on busy Slurm](coupling-on-busy-slurm.md), [testing a hold](testing-a-hold.md), [overtaking a test](overtaking-a-test.md), [evidence on Slurm](evidence-on-slurm.md), [fences on Slurm](fences-on-slurm.md), [limits and order on Slurm](limits-and-order-on-slurm.md), [ids apart from Slurm](ids-apart-from-slurm.md), [prologs on Slurm](prologs-on-slurm.md), [accounts on Slurm](accounts-on-slurm.md), [rights on Slurm](rights-on-slurm.md), [urgent jobs and guests on Slurm](urgent-and-guests-on-slurm.md), [queued pilots](queued-pilots.md), [a cheaper bridge](a-cheaper-bridge.md), [fewer scans of Slurm](fewer-scans-of-slurm.md), [Slurm's last rows](slurms-last-rows.md), [a leader without a scan](a-leader-without-a-scan.md), [batches through ssh](batches-through-ssh.md) |
| Accounts, keys and history | [who may use an account](who-may-use-an-account.md), [charging](charging.md), [keys](keys.md), [history](history.md), [events](events.md), [clients and notices](clients-and-notices.md), [the live page](the-live-page.md), [keys in doubt](keys-in-doubt.md), [one key, one job](one-key-one-job.md), [answers that misled](answers-that-misled.md), [six wrong answers](six-wrong-answers.md), [a ledger](a-ledger.md), [expiry](expiry.md), [charging for stage-ins](charging-for-stage-ins.md) |
| Running a site | [ports](ports.md), [finding processes](finding-processes.md), [growing a site](growing-a-site.md), [upgrading](upgrading.md), [restoring](restoring.md), [restoring one scheduler](restoring-one-scheduler.md), [epochs](epochs.md), [recording a loss](recording-a-loss.md), [retiring a cluster](retiring-a-cluster.md), [revoking](revoking.md), [schedulers hold revoked jobs](schedulers-hold-revoked-jobs.md), [what an operator hears](what-an-operator-hears.md), [the release build](the-release-build.md), [holding after a restore](holding-after-a-restore.md), [renaming and readdressing](renaming-and-readdressing.md) |
| Simulation and the audit | [simulator](simulator.md), [workload model](workload-model.md), [audit from outside](audit-from-outside.md), [rare seeds](rare-seeds.md), [strict judges](strict-judges.md), [reading the judges](reading-the-judges.md), [and those of epochs and scripts](reading-the-judges-of-epochs-and-scripts.md), [explorer seeds that ask too much](explorer-seeds-that-ask-too-much.md), [which mistakes the explorer catches](which-mistakes-the-explorer-catches.md), [scripts in the simulator](scripts-in-the-simulator.md) |
| Checks from outside | [independent check](independent-check.md), [keeping the check](keeping-the-check.md), [separate machines](separate-machines.md), [partners from outside](partners-from-outside.md), [second reading](second-reading.md), [and that of format 8](second-reading-of-format-8.md), [library assumptions](library-assumptions.md), [explaining alarms](explaining-alarms.md), [the check after the corrections](the-check-after-the-corrections.md), [three failures on crowded cores](three-failures-on-crowded-cores.md), [checking the new features](checking-the-new-features.md), [the last seeds](the-last-seeds.md), [what stays open](what-stays-open.md), [closing checks at format 8](closing-checks-format-8.md) |
| Runs behind the figures | [figures at format 3](figures-at-format-3.md), [timing format 4](timing-format-4.md), [figures before the last timing](figures-before-the-last-timing.md), [why the figures miss](why-the-figures-miss.md), [what the fixes cost](what-the-fixes-cost.md) |
| What the corrections cost | [timing the corrections](timing-the-corrections.md), [timing format 8](timing-format-8.md), [figures of many commits](figures-of-many-commits.md) |
| The code's shape | [checks side by side](checks-side-by-side.md), [tests apart](tests-apart.md), [full runs](full-runs.md), [folders](folders.md), [splitting the child](splitting-the-child.md), [splitting the parent](splitting-the-parent.md), [vocabulary](vocabulary.md), [a shorter manual](a-shorter-manual.md), [a manual that runs](a-manual-that-runs.md) |

[`bugs/`](bugs/) has an entry for each bug, named `bug-NUMBER-…`. It says who found it, how it showed, the cause, the fix, what failed on the way, and which test shows it.
Those from 200 on were mostly caused by the fixes of earlier ones. The testers are models.
