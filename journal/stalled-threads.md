# A block that waits for no one thread

**Decision.** The depth of reads goes by the quickest batches, and a sweep that lags runs beside blocks. [B5603](bugs/B5603-a-cold-node-falls-behind-the-peak.md) has the problem.

In trials of 20 s, a cold node with half of its CPU withheld took 3,451 to 5,023 ms at p99 from a block's last byte to its answers. With the first rule it took 556 and 659, and with both 181 and 231.
