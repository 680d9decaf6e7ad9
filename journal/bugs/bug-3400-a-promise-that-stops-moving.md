# A promise across sites stopped moving earlier

In `check run --plan partners --seed 1`, two of 1,277 jobs kept a T four minutes away, though their clusters soon stood idle. No job was lost.
Each was promised within 3 s of the kill of one host's leader, on overloaded cores, and neither moved even once. 52 simulated bursts with such faults did not show it.

Each one's reason blamed its home's own cluster, so we first looked for a nudge that was lost there. But a round clears all nudges, and this is also how one looks that still waits for a quote.

A new session measures the host's clock afresh, so the home may retime its holds. That lays a hold again, which made its part `watching` even if it had been asked. The ask was then dropped unanswered.
A part that has been asked now stays so. `TestAnAskIsAnsweredThoughItsHoldIsRetimedFirst` fails without that. The run kept no messages, so that this was its cause is an inference.

**Also seen:** with seed 3, the later of one user's two like workflows moved into a gap 8 s before the earlier, which still started well before its own promise. That is [bug 4100](bug-4100-moves-out-of-order.md).
