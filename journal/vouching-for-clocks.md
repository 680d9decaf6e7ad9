# Trusting no clock that nothing vouches for

## After a boot

A group that had booted took its wall clocks on trust. With clocks a day fast it recorded jobs in the future, and if all groups were wrong, starts missed the true T. Several fixes moved saved times back afterwards,
and each left something out. [We had shown](site-clock.md#power-cuts-in-a-row) that a site cannot find this out by itself, and concluded that nothing could be done. But it can ask.

| Option | Verdict |
| --- | --- |
| Move the history back too | Bills twice what a report has taken. Not built |
| Serve, but start and accept nothing | A new state in three state machines, and ends would still be dated wrongly. Not built |
| The clock is not ready, so no scheduler starts | Chosen. The wait was already there, for hearing most of the group |

A guess now needs most of the group to have a warrant: the kernel's word that it is synchronised, or an admin's for this boot. Then no time is kept anywhere that was not vouched for, so another group's will do.
Waiting for an agreed one would deadlock a parent with one cluster.
A synchronised clock is taken without its saved error, and is trusted for maintenance windows. Moving times back stays, for a time server or an admin that is wrong. A first start needs no warrant, since an admin is at it.

## With no time server

As first built, the gate left a site with no time server dead after every power cut until an admin came, and so too one whose time server did not come back. The last release had returned by itself.

| What else may vouch | Verdict |
| --- | --- |
| A group's own three clocks | A cluster that is back first with fast clocks is the very bug. Not built |
| Most groups' clocks, within a minute of each other | Chosen. Wrong minorities are outvoted before anything is dated. A minute is a month's drift at 20 ppm, and the half second of a running site would never be met |
| The same, whatever outage they show | On one machine all clocks agree, and a wrong year would be agreed for good. So the outage must be between nothing and a day |

A checkpoint says whether the kernel was synchronised. Such a machine waits ten minutes for its server, and any other not at all. Whether a clock is behind the saved time is judged as of the
process's start, or a slow one would become plausible by waiting.
At first only guesses were compared, and those allow for each clock's last error. In one explorer seed of 2,500 the boot mended a cluster's clocks, and a site whose clocks were all right
stayed down. Wall clocks are now compared too.

This gives back one case: with no time server, most clocks wrong alike by under a day put site time off by that much. [Nothing can tell that](bugs/bug-023-wrong-clocks-after-a-power-cut.md) from a longer outage.

**Still open.** A cluster with no time server that boots while the parent is out of reach waits, and says for what. It starts nothing, and so releases no hold within 30 s, which the audit blames in explorer seed 537482542.
It cannot tell itself from one whose clocks are all fast, so going on alone would bring back wrong times in the history. We chose the wait, and left the audit as it is.
`TestKnownAClusterThatBootsAloneWithNoTimeServerKeepsItsHolds` is expected to fail. A scheduler that only released holds while it waited would keep the promise, though its nodes would idle all the same.

## Revocations

A replacement credential and a revocation both took the date as a floor, so a revocation by a slower clock missed the replacement. A record of what was issued would not reach other copies of the authority, and
checking against site time would miss a replacement from a fast clock. Instead a generation has two halves. A revocation raises the high one, and so outranks every replacement since the last, with no clock or record.

A misspelt name does need a record, which is the file `holders`. It may be incomplete, so an unlisted name is revoked all the same, and the command fails. A folder with no such file cannot tell, and succeeds.

## The half-life

Usage of formats 1 to 4 does not name its half-life. The roster now keeps the one from before the first edit, taken from the folder's or the backup's site file. If that file was edited in place while the old version was stopped,
the old value is on no disk, and the site looks just like one that was never edited. A flag that every upgrade required would cover that, and break every script that upgrades.

Dropping those holds needs no wall clock, but it does need a scheduler that runs and saves rows with no site time. We left it unbuilt, since it would help nobody. No job waits for the holds meanwhile, and those
whose start has passed go as the scheduler starts. The rest are promises that can still be kept, and would be lost whenever a time server was 25 s late.

## Dropping holds with no clock

That was wrong: the promise says 30 s, seven explorer seeds broke it, and the partners have given theirs up after 25 s of silence anyway. It needs no running scheduler. A leader with no site time now loads its rows, and is told how long its group has had a leader.
At 25 s a child ends its holds in those rows. If the clock comes sooner, the wait counts against the link's lease, or two waits of 24 s would add up. The seven seeds pass.
Two of them passed before the fix did anything, because the simulator's wrapper hid the new method and the timing had changed. The scenario showed that.

A bridge needs no such rule. It keeps no pulse while it waits, so the reaper removes its reservations, as if it were down.
