# Only one kind of answer had a cap on its size

**Found by** a model helper, [checking our assumptions](../library-assumptions.md) about Connect.

**How it showed.** A summary has its job's host list, which can take a megabyte. A batch that repeats one key names that job in every result, so 5 kB of request gave 538 MB in the test, and could give 10 GB.
A listing had no bound but the queue's, and the client would read anything.

**Fix.** The gateway measures every answer before it encodes it, and refuses a question whose answer would pass 512 MiB. A batch cannot be refused once its jobs are made, so its later results have only ids, states and starts.
The client reads no more than that.

**Test.** `TestASmallRequestCannotHaveAHugeAnswer`.

**Cost.** One more walk over each answer, off the leader's loop.
