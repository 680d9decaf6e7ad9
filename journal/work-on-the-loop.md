# How much work one command can put on a leader

## The problem

A leader runs its machine and Raft on one goroutine. Followers campaign after at most 0.9 s of silence, and a session ends after 2 s.
Each submission used to cost about one row, so limits on a batch's calls, bytes and rows kept it short. An array breaks that:
a request of a few bytes stands for 20,000 jobs. We read the cores for every loop whose length a user now chooses, and tried
each on a running site. These are single runs on a shared machine, at loads from 6 to 60.

| case | before | after |
| --- | --- | --- |
| an array of 300 with a 1 MB script, on 300 idle nodes | a batch of 2.2 s, a lost leader, a requeue, and up to 2.0 GB a replica | no batch over 250 ms, no election, 230 MB |
| 24 listings at once of a finished ensemble of 20,000 | a batch of 0.7 s | a batch ends after 20 ms. Tested in virtual time only |
| 200 jobs that each await the same 1,000, which are cancelled together | the last ended after 16.9 s | 1.1 s, of which 1 s is its run |
| the parent's leader is killed with 980,000 tasks of ensembles waiting | no link stayed open in the 90 s that we watched | a new workflow is promised after 1.4 s |

## Scripts

A launch copies its script into the log and to an agent. Starts now wait, in order, while 8 MiB of scripts are unconfirmed. A
fixed number of bytes for each pass was considered and not built: it would guess at the speed of the disk and the network,
where confirmations measure it. A job without a script counts as nothing, so a simulation's record is the same.

An ensemble cannot be paced that way, because all its holds may be armed for one T. So it is refused if the scripts of the tasks
under way would pass 64 MiB, and the message names a throttle that fits. Storing a script once for all holds would lift that.

## A million waiting workflows

That is one user's default `max_jobs`, and 50 commands. Applying two inventories took 3 to 4 s, so every session had expired by the
end, and the next inventories began the same work. A cap on waiting workflows was the smaller change, but one user could then
have locked out the rest.

It took three tries. Reconciling in slices left the parent's `Start`, at 2.5 s, and leaders then replaced each other without end:
the stall that a new leader announces counted only the rows that it had not loaded in advance. With that fixed, elections went
on, for ten terms in 17 s. We had guessed 150 ms for one scan of a link's parts for the active ones, and it took about 500. The
log hid half of that, because it did not time the first message of a batch. It does now, and the parent keeps the set of
active workflows.

## Left as it is

While a cluster has holds, each pass plans all the jobs of a higher admin priority up to four times. Raising an array of 20,000
took a workflow's answer from 25 ms to 44 ms, and 105 ms at worst. Only an admin can cause it.

## The simulator's lost 4%

We expected to find it in the lobby or in lots. Profiles of both builds put it in the audit: submissions had grown by the fields
of arrays and dependencies, and each sampled pass read all 40,000 again. CPU for a plain trace of three hours, as the median of
nine runs side by side, was 5.97 s at the first release, 6.45 s before this change and 5.85 s after. The range was about 1.5 s.
