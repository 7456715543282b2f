# Streaming a block while it is built

## The problem

At p99 of a whole block's 350 ms, 181 are the block crossing a 50 Mbit/s downlink, which is idle for nine tenths of the time. A sequencer knows most of a block long before it signs.
