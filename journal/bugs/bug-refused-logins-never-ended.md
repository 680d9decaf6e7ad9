# Refused logins never ended

**Found by** a model, in reading the fix of Q33.

**Cause.** The pause after a refusal stopped growing at 15 minutes, so a key that had been withdrawn was tried 96 times a day for ever.

**Fix.** From the 16th refusal in a row, after two hours, the pause doubles again. The 24th, after almost three days, is the last until the user opens a shared connection or restarts the site, and the warning says so.

**Not chosen.** Stopping after two hours would need the user after every night of a centre's maintenance.

**Test.** `TestRefusedLoginsComeToAnEnd`.

**Cost.** After a centre has refused everyone for hours, Tutti may take as long again to notice the end of that. Each replica counts for itself, and from zero when it starts.
