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

**Left out.** Slurm has no such option to map: `--reservation` names a reservation that an admin made. Clusters behind a bridge refuse
bookings, since a bridge keeps nothing once its holds are gone.
