# After a power cut, wrong wall clocks move the true start

**Found by** the explorer, in virtual time. It is still open.

**How it shows.** The whole site loses power, and half or more of its groups boot with wrong wall clocks. Pieces then start together, on time by site time, and as far from the true T as the clocks are wrong.

**Why no fix is possible.** A boot resets the monotonic clocks, so the wall clocks are the only measure of the outage. A site whose clocks are all 10 s ahead after 5 s without power sees exactly what a sound site
sees after 15 s. Whatever it does is wrong for one of them. [The site's clock](../site-clock.md#power-cuts-in-a-row) has the options that were weighed for a tie.

The same holds for a cluster that boots with a wrong clock while the parent is out of reach. It must run its own jobs without the parent, so it starts them by its guess. No promise of safety rests on that, but a
later workflow may be promised a time after limits that the guess put too late.

**Test.** `TestASiteThatBootsWithEveryWallClockWrongKeepsTheTrueT`, which is expected to fail.

**Later.** A guess now needs [a kernel or an admin to vouch for it](../vouching-for-clocks.md).
