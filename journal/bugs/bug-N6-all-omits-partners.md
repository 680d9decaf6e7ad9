# N6: `-M all` left out jobs at partners

**Found by.** A model that read the code.

**How it showed.** They were neither listed nor cancelled.

**Cause.** It stood for the site's own clusters.

**Fix.** It filters nothing, and a partner's cluster gets a section if it has a row.

**Test.** `TestAllClustersIncludePartners`.
