# Site time

## The problem

Every group must read the same T to within half a second, a scheduler's time must never go back, and a wall clock that is minutes
wrong must change nothing. Yet T is shown to people, so site time should also be wall time when the clocks are sound.

## Options

| Option | Verdict |
| --- | --- |
| Take the latest time that anyone has shown | One fast clock ratchets the site for ever. Not tried |
| Children follow the parent | One wrong parent moves everyone. Not tried |
| Translate times on each link | Every time in every message needs converting, and users see different Ts on different clusters. Not tried |
| The parent's leader counts a vote of groups, and all slew to the result | Chosen |

Site time is the monotonic clock plus an offset. The reference is the median of a majority of groups, moved by at most 1.5 ms
toward the wall time of a majority. Leaders slew at 1,000 ppm, or at 1% when over 50 ms from a firm majority. A group that is cut off
does not slew at all. Followers copy their leader, since nothing reads their time.

At 1,000 ppm, a site that had rebooted with its wall clocks 2 s wrong was still 1.4 s out ten minutes after they were mended
(explorer seed 3020571). So if every group's wall clock agrees for a minute that site time is out by under 5 s, it slews at 1%.

Slewing cannot mend five minutes: at 1% it takes eight hours. So each time carries its pedigree. One that came from wall clocks after
a boot is a guess, and steps to the reference. One that a majority has agreed outvotes any number of guesses. A leader that steps
resigns, so no scheduler sees a jump.

The clock sends its own envelopes, once a second, instead of stamping all traffic. That keeps it apart from Raft and sessions, and
lets a replica that has just booted ask before it is allowed to do anything else.

## What failed

**A fast parent dragged the site, although it was outvoted.** The parent first sent the reference as "my time plus this much". Its
readings of the children were up to a second old, and it aged them on its own fast clock. With that clock 5,000 ppm fast, both
children were 1.08 s ahead after 20 minutes. The reference is now an offset from the asking child's own monotonic clock, and the
same test ends within 5 ms.

**The tie-break fired too early.** It counted its five seconds from when the parent began to lead. A parent with a wrong clock that had
been cut off for a minute offered its guess as soon as it heard one child. It now counts from the start of the disagreement.

**A guess became the truth.** In explorer seed 3443 (since redrawn), a whole site lost power, and the parent came back with a wrong clock.
Two of four groups were right, which is no majority, so both stepped to the parent's guess, and the three then made a majority.
Now the commonest guess wins a tie, a group goes on voting with its own guess after it has stepped, and the parent waits two
minutes for groups that have not voted. A late majority overturns the tie.

**A step died with its leader.** In that seed one group stepped three times in 0.13 s, because each leader resigned before its
followers had copied it. The pedigree now counts steps, and the higher count wins inside a group.

**The saved offset misled.** After a boot, a group guesses wall time plus the error that its wall clock last had. In seed 7499 (since redrawn)
a clock was wrong, was mended, and lost power before the next checkpoint. Every wall clock was then right, yet the site settled 2 s behind. A
reboot that mends a clock is the common case, so when the guesses have no majority, a majority of wall clocks now decides.

**"The earlier guess wins a tie" chose the wrong one.** It is meant to stop a fast clock. In seed 7729 (since redrawn), with one cluster, the wrong
clock was five minutes slow, and won. But such a clock gives itself away, by reading earlier than the time saved before the boot. A guess that
has hit that floor now counts only if all have.

## Power cuts in a row

Explorer seeds 8019303, 5028311 and 5040619 started pieces 5 to 10 s from the true T. An explorer built with only power cuts and
wrong wall clocks failed 14 of 10,000 seeds, and so gave more cases to read. The site was throwing away what it knew:

- A clock that had read before the saved time was doubted only until the next boot. The doubt is now saved until a time is agreed.
- A group that had given way in a tie came back from the next boot with the other's time as its own, and the two made a majority.
- Guesses that were all known to be wrong could become the agreed time, which mended wall clocks then moved by only 1 ms a second.
  They now keep the groups in step, and give way to the first sound majority of wall clocks.
- With one wrong clock in three, a leader armed a hold 10 s early by its guess, and so took it past a new maintenance window. It now waits.

The three seeds pass with the first three changes, and with no check changed. Two had been redrawn since, so we played those at b49cc22
with the changes applied.

**What cannot be fixed.** Nine of the 14 still failed. Take a site that boots with half its groups' wall clocks 10 s ahead of the rest,
and all later than the saved time. Either half may be right, if the outage was 10 s longer or shorter, and every process sees the same in both cases.
If all are wrong alike, there is not even a disagreement.

| option | why not |
| --- | --- |
| Let agents break a tie | They share their cluster's time source, so it only moves the failure to the case where that is the wrong one |
| Promise nothing during a tie | A site without a common time source would never start a workflow. It does nothing if all are wrong alike |
| Step once all wall clocks agree again | That looks just like one time server going wrong, and a step forward can write off a job that is still running |

So the explorer's rule was wrong for that case, and it alone has another. If all groups lose power together and half or more have wrong wall
clocks, starts are held against T and against windows on the site's clock, with the same bounds. Site time may be out by no more than
the wall clocks were, and a true warning about them may remain. The case is told from the faults, not from what the site says.

## A guess that wrote off a running job

We had held that no safety argument uses a wall clock. One did, at a remove: a silent agent's job is taken for dead once site time
has passed its limit, and after a boot site time may be a guess. We found this by reading, as the explorer's jobs and faults are far
shorter than the 15 minutes that it takes. In `TestGuessedClockWritesOffNoRunningJob` a cluster boots an hour fast and out of the
parent's reach, and a job's second attempt began 10 minutes before its first had ended. A job that is launched by a slow guess, which
is then put right, meets the same end.

Our first fix marked each run that began by a guess, and distrusted it and any reading made while guessing. That missed a whole site which
boots and agrees on one wrong time. Now the pedigree says when site time last jumped or was found after a boot, and no limit counts from
before then. Counting afresh at each change of leader would be simpler still, but would keep a dead machine's job for another limit each time.

## Numbers

From the package's tests, with groups drifting by +300, -300, +100 and 0 ppm for 30 minutes, site time stays within 2 ms of true time
at a 0.5 ms round trip, and within 10 ms at 50 ms. These are the tests' bounds, not measured maxima.

## Limits

If the whole site boots at once and no majority of groups has a right wall clock, nothing can tell which is right. Groups still agree
with each other, so joint starts hold, but the times shown are off. `tutti clusters` then names every wall clock, and the error shrinks
by under 0.1%.

## One replica's reboot put off every fence

On 126 machines, two jobs whose machine had died ran again after 15 min 25 s, while their twins on another cluster took 12 min. A follower had rebooted
meanwhile. It heard two other groups before its own, took their time, and dated its steadiness from the boot. That origin ranked equal with its leader's, so it
was never replaced. When the replica came to lead, it took the boot for a jump of site time, and counted each fence afresh. This was safe, but cost up to ten minutes.

| option | verdict |
| --- | --- |
| A follower always takes its leader's origin | Misses a replica that leads straight after its boot, and would spread that one's late date to the rest |
| Ask other groups only once the own group has been heard | Slows every boot of a whole group by the wait |
| A clock that has never stepped takes an earlier date from any mate that has the same time | Chosen. That mate's monotonic clock ran through the boot, which is all that a fence needs |

The explorer did not find it. We infer that its short runs seldom have a fence, a reboot and a change of leader together.

Reading that change turned up the opposite fault, which was older. Two replicas that reboot with slow wall clocks, out of reach of the third and of all other groups, lead on a guess.
When the third returned, they jumped forward to its time and took its old date with it, so a fence that was set by the guess could lift early. That jump now counts as a step, for all three.
