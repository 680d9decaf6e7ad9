# The test of a rolling restart hung on a crowded machine

**Found by** running four copies on two cores: 2 runs of 16 failed, "waiting for a promise".

**Cause.** It is the test's. It asked for 100 promises one after another, the first with 3 s of notice. When that fell behind, a workflow began at once and had completed before the test saw it `promised`,
so the test waited for a state that had passed. No restart had begun yet.

**Fix.** It asks for all of them at once, and takes each T from the workflow's history. Its starts, load, limits and checks are unchanged.

**What failed.** At first it took T from the summary. A second reader, a model, saw that for a workflow which had begun, that compares its start with itself. If the asking is very slow, the
restarts still meet fewer starts than they should.
