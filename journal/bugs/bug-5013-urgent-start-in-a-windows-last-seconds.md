# 5013: an urgent job started in a window's last 2 s

**Found by.** The explorer, in 2,000 seeds with caps.

**How it showed.** Seed 7881299347907555.

**Cause.** A cleared hold may take nodes that come up to 2 s late, as a slow victim's do. Those under a window that is ending are idle already, so it was armed on them at once.

**Fix.** Such a hold is not armed on a lot that is closed.

**Test.** That seed is played by the explorer's tests.
