# The tail on rented machines

## The questions

One machine can imitate a hypervisor that withholds CPU, but has no real one, and holds about fifteen nodes at the peak.

1. How long are a real hypervisor's stalls, and does [`withhold.py`](../bench/withhold.py) resemble them? Eight machines can say, and they rehearse the rest.
2. Does `hosts-peak` meet 300 ms at p99 on 100 machines as they come, and how does `695a081f` do on the same ones? They run in turn, three times each. No machine is picked for being calm.
3. How long do the brief's betrayal and herd take on 1,000 nodes, ten to each of those machines?
