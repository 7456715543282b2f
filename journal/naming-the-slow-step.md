# Naming the slow step

## The problem

`lagging` went by the median of thirty finished blocks, from their dates. So it needed a minute on the brief's chain, saw no block that never finished, and said only that the link, the disk or the processor was to blame.
A node under a quota of 0.03 cores was 2.9 s late with no finding. A bootstrap behind a balancer that rewrote sources introduced nobody, and had none either.

## Options

| | |
|---|---|
| Time each block's steps, and count an unfinished one up to now | Not built. A fetched block shows no end of its download, a block waits for its parent's steps too, and invalid or lighter blocks never finish. Each needs a rule |
| **Compare each second's sample with the one before** | The node is late if its head is below the best header of a second ago. It needs no wall clock, and treats a hang like any other wait |

The slow step is the last one that had work, since a slow state also holds back the download. The medians by date stay for what the samples cannot see: headers that come late.

A quota has a finding whenever it is used up for a tenth of the time, since it delays blocks long before they are a second late. Busy cores and a hypervisor's share are named only on a node that is late, or every shared machine would warn.

## Result

Real processes, one run each, with full blocks every 2 s:

| Quota, cores | Mean lag, ms | Findings |
|---|---|---|
| none; 0.5 | 45; 44 | none |
| 0.25; 0.1 | 161; 514 | `cpu-quota` |
| 0.03 | 5,885 | `cpu-quota`, `lagging` |

With every fsync hung, `lagging` named saving. Behind a rewriting balancer, the bootstrap had `hidden-sources`.
