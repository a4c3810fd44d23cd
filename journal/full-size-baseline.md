# The baseline of 0.6.0 at full size

## The questions

1. With the known storms removed and no redesign, where do a keystroke's milliseconds go in `giant-federation.json`, and can borrowed virtual machines judge 150 ms at all?
2. The same for the peak of `federation.json`, which last ran on 0.2.0.

One machine of 32 cores cannot say. The giant's nodes alone have 48 cores, and the federation's have 654.

## The machines

The giant takes twelve machines for its nodes, and as few for the rig as stay under half busy. The last runs' rig was fuller than that, and set the p99 itself.
