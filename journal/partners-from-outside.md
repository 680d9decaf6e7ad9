# Partner sites on real processes

Partner sites had been tested in the simulator, and by scripted cases with one fault each. Nothing had timed them, or restored a site under load. A model that wrote none of their code did both.

## Playing facilities in `bench`

| Question | Chosen | Rejected, by argument alone |
| --- | --- | --- |
| Where the round trip comes from | A proxy in the driver, so handshakes pay it too | A hook in the replica would put test code on the link. `netem` needs root |
| Which workflow a guest stands for | A witness, when its row is saved | The host's history lacks guests that never ran |
| `target: "parent"` | Every facility's parent, as a line for each | The first facility's alone would spare most workflows a fault that a trace meant for all |

Three traces of 100 s with about 6,000 jobs each passed the audit. Between them they had every kind of fault, with facilities as targets.

`benchmarks/facilities 20 16` ran six times on an idle machine of 32 cores, at 2a98bdbc and ca388a3f in turn. Every workflow needs a site 45 ms away.

| p99, ms | goal | 2a98bdbc | ca388a3f |
| --- | --- | --- | --- |
| time to agree | 115 | 103.8, 103.6, 105.5 | 104.0, 103.8, 109.0 |
| gap between starts | 100 | 24.9, 24.9, 25.7 | 25.3, 24.8, 26.9 |

The median of 100 ms is two round trips, and 10 ms for everything else. The gap is the one crossing that go needs, since these workflows start at once.

## The plan `partners`

The single site's judge reasons about one parent and its majorities. Teaching it three would have touched every rule, so whole sites have a smaller judge that shares its rules' names and its spans.
Each site's folder is an ordinary record. 35 forgeries show that the rules can fire. Privacy is judged only by what an admin can read through the API, and not on the wire.

Seeds 1 to 3 were fixed beforehand. All runs but the last shared four cores of a crowded machine, two or three at a time.

| Runs | Result |
| --- | --- |
| 1, 2, 3 | All failed. The machine's disk stood still for 65 s, which cost answers and starts, and one piece began 5.5 s late. Beneath that was the bug below |
| 1, 2, with its fix, and disks in memory | 1 passed. 2 lost a start to a killed watchdog, 2 s after 1 began to stop: both had the same path, by which the check finds watchdogs. Restores took 51 to 204 s, and we do not know why |
| 1, 2, 3, with separate paths | Each had 10 faults and about 1,200 jobs, and kept promises 2, 3 and 5, every joint start, the quota and privacy. All three failed. 1 and 2 each had five answers of 2 to 3 s. In 1 two promises stopped moving, and in 3 a workflow passed its twin |
| 1 alone, with a second fix | It passed, with 1,310 jobs and 11 faults. 2 and 3 have not run since |

The check itself was wrong four times.

- It killed a site's processes in turn, so one took a job after the fault had been logged. It now pauses them all first.
- It left held a job that `release --restored` leaves out.
- It forbade `unknown` in a listing while a partner had no leader. The promises allow that, as the single site's judge does.
- It lacked that judge's rule for a move that goes back to its old T after an outage.

## A promise that stopped moving

Workflows sat on idle clusters with a T over three minutes away. A move needs a nudge from every part, and a child repeats its nudges only when its own session begins.
A guest's child keeps its session when the home's is lost, so the nudge was gone for good. The simulator then showed it with three jobs: a start at 209 s, where 40 s was possible.

| Cure | Verdict |
| --- | --- |
| The child rouses its holds at each recount | A partner could then idle the room of everyone's holds four times a second |
| The host remembers nudges | It misses a round that was cut short after its quotes |
| **The host nudges for each committed guest when a link opens** | It costs at most one round for each |

That was [not the only cause](bugs/bug-3400-a-promise-that-stops-moving.md).
