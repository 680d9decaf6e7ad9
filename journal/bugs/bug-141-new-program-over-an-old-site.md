# A new program spoilt the way back for an old site

**Found by** a model helper reading the code, and shown on real processes by a model tester.

**How it showed.** With the new program installed and the old site still running, `backup` stamped the old rows with the new format, so the old program refused the file.
`restart` raised one follower's format and hung, and the old program could then not start the site.

**Cause.** Both took their own format for the site's. The only check was for a path that format 1 lacks.

**Fix.** Every version names its peers' protocol after its format, so a handshake that offers them all finds it. A backup records that. `restart` refuses another format, and so does
`up` on a site that is partly running.

**Test.** `TestNothingIsStartedBesideAnotherFormat`.

**Cost.** One more handshake.
