# The proof on many machines

## The questions

One machine runs [the whole job](../scenarios/whole-job.yaml) on a few nodes, with emulated links and one disk. That leaves three questions.

1. Does the shipped program, with its default settings and real sockets, hold the peak under a real group whose leader goes silent, when every node has a state and some are cold?
   Each node then needs a disk and eight cores of its own. Sixteen machines are the fewest that put nodes in all six regions beside three signers and three cold nodes.
2. Does `hosts-peak` meet its limits when its 100 machines have CPU to spare, and how does `28fb20fa` do on the same ones?
   Earlier runs were decided by about seven machines whose hypervisor took three fifths of their CPU. So this time there are spare machines, and the calmest are chosen by a test before any run.
3. Do the brief's three failures on 1,000 real nodes meet their limits, now that a reorg travels at the link's speed? The machines of the second question can answer that too.
