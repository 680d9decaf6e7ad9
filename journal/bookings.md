# Booking a firm start

**The problem.** `begin` gives a promise only within three horizons, 15 minutes by default, and by then lower jobs may have the nodes.
An admin's priority gets a reserved start, but an outage of 25 s drops both the holds and the waiting parts.

**Keeping T through an outage.** Three ways were weighed. None was timed: they differ in what they promise.

| option | verdict |
| --- | --- |
| Never drop a booking's hold | A second life cycle for holds, and an exception to the release within 30 s. |
| Keep the waiting part in memory | A new child leader learns of waiting parts from the parent, which is what is down. |
| Drop the hold, and save the waiting part in the child | Chosen. A waiting part starts nothing, so no safety argument changes. |

The part lapses by itself at T + 4 s, or a dead parent would leave it blocking the queue. It is withdrawn for not being mentioned only
on `Watched`, and not by the 5 s timer that other parts have: a slow parent must not cost a booking its start. A parent that gives up
an attempt sends `Watch` at once, because it asks nothing while a partner is out of reach.

**Rank.** Priority 1 is not enough once the holds are lost: a second booking could win on fair-share and take the same nodes. So an
accepted booking waits at the highest priority. Its hold never yields.

A booking displaces no hold, although other admin priorities do. Holds are displaced when a part is asked about, so a booking that its
other cluster then refused would have broken promises for nothing.

**What failed.** We expected an ordinary reserved start to be enough. With 150 jobs and five random outages, 5 seeds of 80 lost a
booking: lower jobs started on its nodes in the moment after a cluster's schedulers came back, when only some agents had reported. A
part that does not fit then is reserved later or not at all. Now a booking that is short keeps whatever is left at its start. Reading
that code showed that another hold's spare could keep it out too, so spares give way.

**Cost.** A held part counts as work ahead of everyone, and against its owner. One large booking would thus have kept every other
workflow out of the front of the queue for days. It counts as one node-second until it runs.

**The allowance** bounds what is booked at once, and not what is booked in a period. It needs no ledger, and fair-share still charges the use.

**Under random faults.** The explorer then got bookings, rivals that would run past them, and outages that drop holds. The audit had excused any booking
that failed once its start had come. Now only a fault in its last 7 s does. Five thousand seeds found two bugs, neither in the keeping of T.

- Seed 6775: a booking counted as accepted once the parent had decided, though a cluster might never save its hold. It then waited at the highest priority,
  and its owner was told `waiting`. Now it is accepted when it is promised, and that is saved before the answer. This costs a booking one more write.
- Seed 1053236: the parent takes holds that cross a quote off that quote's room, whatever nodes they are for. A workflow just takes a later start. A booking
  was refused, or rested for 30 s and missed its own. Now the children decide, when they are asked to hold.

Using it found two more. With a cluster down, the client tried for 10 s and then said that the booking might have been made. And `sbatch --test-only` passed one that would be refused.

**A refusal stays in the history,** as `failed`. Deleting it would free the key, but a retry that was still on its way could then be granted after its owner had
been told no. The audit allows a refused booking that one state.

**Scripts.** Slurm has no option to map: `--reservation` names a reservation that an admin made. So `--book` is Tutti's own. A comment in the script would
have let it run on Slurm too, but there it would silently lose its start.

**Left out.** Arrays and alternatives are refused at once. An array would need all its tasks granted or none, which one job with all their nodes already gives.
Clusters behind a bridge refuse bookings, since a bridge keeps nothing once its holds are gone.
