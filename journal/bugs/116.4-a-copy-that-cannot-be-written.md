# 116.4: A copy that could not be written was retried in silence

**Found by** the overload tester.

**How it showed.** A new node's writes failed past 4 MB, so a drain started its copy over every second. No log had the error, `status` exited 0, and `LatticeMoveStalled` did not fire.

**Cause.** `Guest` kept the reason only during its pause, and nobody read it. Its progress went up and down, which the alert takes for progress.

**Fix.** A guest logs the failure. It reports that, and the furthest point that it reached, until it gets past that point, has a whole store or is ready. The root's leader makes a problem of it, so `status` exits 3 and `LatticeProblem` fires. The ratio stands still, as the alert expects.

**Tests.** `MoveTest`, seen to fail, and `copy_that_cannot_be_written_is_retried_in_silence.py`. Prometheus was not run again.

**Cost.** None.
