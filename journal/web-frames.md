# Where the browser's frames went

## The problem

Scrolling 10,000 messages dropped frames, and typing under hot.json's load took 29-214 ms at p99. All
figures here are from headless Chromium 156 without a GPU, on 12 cores of an AMD EPYC that other work
shared. That work moves the tails more than any change below did, so one run after another proves
little. What decided was the page thread's CPU time, and two builds in two browsers at the same moment.

## Scrolling

The guess was that a ProseMirror view for each row cost too much, and that rows should be plain HTML
until clicked. In a profile of 5 s at 12,000 px/s, making the views took 149 ms. The time was elsewhere:

| Cause | Time in that profile | Change |
|---|---|---|
| Each new row's closed menu measured its button, which laid the page out once for each row | 590 ms | Measure only when open |
| Painting, on every frame | 566 ms | An opaque background, which lets the compositor scroll |
| Adding up 10,000 heights from a map | 108 ms | An array |

The opaque background at first made things worse: 108-110 frames in 3 s, against 156-174 without it.
Scrolling up, each new row's real height differed from its estimate and moved every row below it, which
probably had the whole layer rastered again. Now the spacer above takes up the difference, and the same
test gave 179-181 frames, on a less busy machine. `contain: content` on rows saved another 1-3% of a
core, but would clip cursors' names, so it was left out.

| Side by side, 10 s | Before | After |
|---|---|---|
| 2,400 px/s | 600 frames, 34% of a core | 601 frames, 21% |
| 12,000 px/s | 571 frames, 42% | 598 frames, 27% |

## Typing under load

A key costs 1-3 ms of CPU and its frame 3-7 ms. A frame of others' edits costs 9-17 ms, mostly laying
out text. In a trace on crowded cores those took up to 40 ms, and the slowest keys had waited for one.

So a version drew costly frames just after a keystroke, when the next key is furthest away, and
otherwise held them for 250 ms while the person typed. Its first short runs looked like a halving, from
66-70 ms at p99 to 30-33. They were luck:

| p99 of typing, ms | The build before this work | With that pacing |
|---|---|---|
| One after another, a minute each | 45, 39 | 73, 81, 52, 97 |
| Side by side, 45-60 s each | 27, 31, 33 | 30, 40, 39 |

It was taken out, since it also delayed others' edits. What stayed is the method. Keys come at uneven
gaps, and a bare text field is typed into meanwhile. That field's p99 was 12-28 ms in these runs, so the
busy machine alone does not explain a slow app: it slows a thread that has work to do.
