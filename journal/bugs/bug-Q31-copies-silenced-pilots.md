# Q31: staging over a slow link silenced running workflows

**Found by** two testers, which are models.

**How it showed.** At 8 Mbit/s or less a running workflow was `unknown` for the whole copy, a young one was killed, and none could start.

**Cause.** Copies and pilots' calls are streams of one session. Nine streams filled `ssh`'s queue with 2 MB, and a pilot waited 1.5 s for an answer.

**Fix.** Writes of over 4 kB go [in measured batches](../batches-through-ssh.md). A pilot that calls through a login node waits 4 s.

**Tests.** `TestCopiesDelayNoCallAndFillMostOfTheLink`.

**Cost.** Copies and tunnels get less of a link with a long round trip. The design has the figures.
