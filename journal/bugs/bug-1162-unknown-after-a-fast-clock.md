# Jobs stayed unknown past the node timeout, after a fast clock was put right

**Found by** a tester, which is a model, as a lead. With a clock 20 s fast, three of four agents died over 19 s, and two jobs stayed `unknown` for over a minute under a timeout of 5 s. We found no fault to fix.

**Cause.** A leader that loses most of its agents together suspects its own network, and waits for their fence, as the manual says. Together means within 10 s of one another, and the first two deaths were 12 s apart.
Times that were saved under a fast clock are put back by a lower bound of the jump, so they come out a few seconds late. That the gap so shrank to under 10 s is inferred.

**What we ran.** With right clocks and that gap at 9 s, the same two jobs stayed `unknown`. With the fast clock and gaps of 12 and 18 s, and with one a day fast, all were requeued in time.

**Why it stays.** `unknown` is a right answer, and the jobs could not have run again before the fence in any case. To put the times further back could make a fence early.
