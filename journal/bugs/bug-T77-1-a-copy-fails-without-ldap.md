# T77-1, T78-5: seconds without LDAP failed staged jobs for good

**Found by** two model testers, on Tutti's own nodes and on a login node.

**How it showed.** The owner could not be looked up for 2 s. A job whose run had succeeded was `failed`, and one that awaited its inputs never ran.

**Cause.** A directory that is away answers as for a missing account. The copy took that for one machine's trouble, and spent its three moves within a second.

**Fix.** The report has a code for it. The parent has another machine try every 3 s for 10 minutes, and the job's reason says what it waits for.

**Test.** `TestACopyWaitsForItsOwnerToBeLookedUp`.

**Cost.** A staged job whose account really is missing fails after 10 minutes, and has one of its owner's eight turns until then.
