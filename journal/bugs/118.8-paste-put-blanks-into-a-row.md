# 118.8: a paste put blanks into Japanese text, and before a power

**Found by** the fixer of 118.1, while testing the fix of 115.7. Copied from a flex row in either browser, `今日は<b>東京</b>に` was saved as `今日は 東京 に`. In Chromium, `19<sup>99</sup>` became `19 ⁹⁹`.

**Cause.** `wouldRunTogether` took any two letters or digits at a seam for two words.

**Fix.** No blank is added beside `sup` or `sub`, or in prose between two characters of a script that has no blanks between words.

A single blank after a break that is not followed was also written twice, once as a gap and once as a kept space. It is now only the gap.

**Test.** Two rows in typed-and-pasted.test.ts. The second showed the double blank.

**Cost.** A grid of such prose is joined with nothing between its lines, as it was before that fix.
