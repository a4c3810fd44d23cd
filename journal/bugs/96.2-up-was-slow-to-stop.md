# 96.2: `lattice up` took over a minute to stop

**Found by** testers' scripts, three times, on a busy machine.

**Cause.** It killed one process, waited until that was gone, and only then killed the next. A killed process needs the processor to end, and those still alive competed for it.
Beside three other cases on four cores, eight processes took 0.4 to 3.4 s each, and 11.8 s in all. We did not see a whole minute again, so a second cause is not ruled out.

**Fix.** All are killed first, and then awaited.

**Test.** `up_stops_one_process_at_a_time.py` holds the first one's end back, and requires that the others end.

**Cost.** None.
