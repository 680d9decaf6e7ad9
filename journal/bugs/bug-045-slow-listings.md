# Listings took over 2 s

**Found by** the outside check, on [separate machines](../separate-machines.md) 40 ms apart.

**How it showed.** Two listings took 2.09 and 2.18 s when every leader was restarted twice in 4 s. No answer was wrong.

**What was tried.** On one machine, with 3,000 queued jobs and 200 waiting workflows, three clients listed in a loop. Through four rolling restarts the slowest of 145 took 0.16 s. With every
leader paused for 1.5 s, six times in a row, the slowest of 185 took 0.33 s. So the first case did not repeat, and we did not try slow links.

**One cause, from the code.** The parent waited 2.5 s for a cluster's forecasts, so one slow cluster was enough to miss the bound.

**Fix.** It waits 1.5 s, as for any other question, and then lists those workflows with no expected start.

**Test.** `TestAListingIsAnsweredWithinTwoSecondsThoughAForecastIsLate`.

**Cost.** Where a cluster takes from 1.5 to 2.5 s to plan its queue, a listing may lack workflows' estimates.

**What is left.** A call that meets two changes of leader waits for both, since only a leader can give a right answer. An answer from a follower's copy could be wrong, and a
refusal at 2 s would only turn a late answer into none. A second try, with 20 waiting workflows and two rolling restarts in a row, gave 0.12 s for the slowest of 183 listings. That kernel could not delay packets.
That breaks no promise, since the 2 s are for one lost replica, and the answer is right.
