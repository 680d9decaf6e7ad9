# Appointments that could not be kept

## The problem

The last runs on seven machines lost starts that Tutti could have kept, and refused listings that it could have answered. The explorer had passed
tens of thousands of seeds, because its audit excuses a lost start or a refusal near any fault. [The check](../docs/checking.md) excuses only what the manual does.

## A move to a start that was already past

With every machine starved of CPU, a workflow that was safe at T was "moved earlier" to a moment 1.8 s in the past, and its order reached one agent too late.
A first promise may be committed until 2 s after its T, and a move had the same allowance. But a first promise has nothing to lose.

| Option | Verdict |
| --- | --- |
| Choose a later T when rounds are slow | It needs an estimate of the site's speed, and idles nodes when that is wrong. Not tried |
| Less slack for every round | A slow site would never start a workflow at all. Not tried |
| Half a second for a move | Chosen. What remains takes about three times as long as the holds did, and must fit in 4 s |

So a starved site can still lose a first promise. That was always so, and the manual now lists it.

## Nodes that the plan expected back

An agents' machine was cut off. Two jobs had their scripts there and their other nodes elsewhere, which a script keeps for 30 s of silence. The plan
took those nodes to be free at the jobs' limit, and then within 1, 2 and 4 s. After 19 s of silence it moved a workflow onto them, from a T that it would have met.

The plan now reserves them until the 30 s are over. The same kind of mistake was wider: it also expected the silent agent's own busy nodes back at
their job's limit, however long the machine had been dead. They now leave the plan after 10 s. Taking them out at once would be simpler, but a job
that needs more nodes than are up reserves nothing, so a blip would let narrow jobs past a wide one.

A promise that is made before the silence is known can still be lost in this way. We could free the kept nodes once the script's limit has surely
killed it. We did not: a paused machine kills nothing, so that would spend promise 2 on an appointment.

## A hold that was short of one kind of node

In a later run, 18 of a cluster's 48 nodes lost power just after a workflow was promised 10 of them. It lost its start with 16 nodes idle, and another workflow
was promised some of those while it waited. A hold counts nodes of certain kinds. With one kind, a failure overbooks the plan, and whatever comes free goes to the hold
first. With two, only the failed kind was overbooked, and the other was given out as if nothing were wrong. The record does not show the kinds that this hold
had, so we inferred that, and then reproduced it in a test.

| Option | Verdict |
| --- | --- |
| At T, take nodes that a later hold has | That start may well survive, since jobs end early. But the same nodes would be promised twice. Not tried |
| Book the hold again on other kinds, as after a drain | It works only if all the room is there at once, and what comes free little by little is lost. Not tried |
| Keep spares of another kind, as many as are missing | Chosen. It is worked out before each pass, stores nothing, and ends when the nodes return |

## Refusing what was known

One piece missed its start, and its partner ignored SIGTERM for the 5 s of its grace. The workflow was neither promised nor running, so the parent refused
to describe it, and refused every whole listing too. The refusal was meant for agents that have not spoken, and all had.

`waiting` would be false while a script runs. It is now shown as `running`, with the reason. The saved state is unchanged, so nothing that depends on its start is set off.

## Nodes that a new leader has not heard from

A listing of nodes took 2.05 s when a leader was lost together with its agents, since the new one waits 1.5 s for them. A model that reviewed the code had predicted it, and we had
answered by writing it into the manual, on the ground that no true answer exists sooner. One does: "not known". Slurm has such a state for the same reason.
A shorter wait would have called healthy nodes down. A plan still waits, because an estimate is all that it has to give.

## What the fixes got wrong

A model that had not written them found four faults in them within minutes, after 12,000 explorer seeds had found none.

- A piece that was lost before T counted as begun, so a workflow could be `running` with nothing ever run. It now takes a piece that has not ended, after T + 4 s.
- The longer reservation stayed when the agent came back. After a blip of 0.1 s, a narrow job could pass a wide one by up to 30 s.
- A new leader counted the 10 s afresh. The first cure had it not wait at all, and another model showed that a blip across a change of leader then let a narrow job past. The moment is now saved.
- The plan noticed a change to a run's nodes by their total, which had been enough while they could only fall.

## A move that an outage interrupts

All three scheduler machines were cut apart for 10.1 s, and two workflows whose T was 11 and 21 s after the heal lost their start, with "the hold was lost".
The parent had saved a move, and the cluster had saved its tentative booking but not the commit. That booking lapsed after 8 s, when its partner had let the old T go.

A sweep of the outage's start, length, kind and victim lost the start in 35 of 144 cases. Most of those had the new T inside the outage, since most moves are to
this very moment. No protocol can commit on two clusters at once, so some window is left by any design that frees the old room before the pieces have started.

| Option | Verdict |
| --- | --- |
| A move's tentative booking lasts as long as the link's lease | Kept. It is enough when the new T is over 32 s away, since any outage that reaches that far ends the holds anyway |
| A third phase, which frees the old room once all have committed | It only moves the window to the third message. Not built |
| Go back to the old T within the attempt | An armed run would have to be armed again under the same name, and a record would show a T that moved later. Not built |
| Keep the old room as a second hold | It would refuse other holds, and need its own rules for priority and drains. Not built |
| Keep it like spare nodes until the start, and go back with a new attempt | Chosen. It needs no quotes, and ends by itself 29 s after the new T |

With both, none of 1,155 cases lost the start. We feared that the kept room would cost waits where jobs are short. With jobs 60 times shorter than
real ones, 32 s stands for half an hour, and two seeds of five minutes gave:

| | with the fallback | without |
| --- | --- | --- |
| new workflows' mean wait | 40 s, 45 s | 39 s, 46 s |
| Basalt busy | 97.7%, 98.4% | 97.5%, 98.8% |

The room is given up for a drain, a maintenance window or a higher admin priority, as the old T itself could have been.

## An audit that failed for its own clock

Three of 21 benchmark runs at ad5c5c2 failed their audit, with a job shown as pending a few milliseconds after it had started. Two other runs in that set had a negative median
time from submission to start, which only two clocks can give. Witnesses use the boot-time clock, but the player used the wall clock, so a step of the latter parts them.
The player now uses the witnesses' clock. The cause is not confirmed: on another machine, whose clock did not step, the same loads and seeds passed before and after the change.
