#!/usr/bin/env python3
"""Takes each core that it may run on for 5 to 30 ms at random, as a busy hypervisor does. It needs root.

    taskset -c 0-7 bench/withhold.py SHARE SECONDS [PID]

Linux moves a thread off a core that it knows to be taken, which a guest cannot know. So the threads of
the process PID are each tied to one of the cores, and stay so.
"""

import itertools
import os
import random
import sys
import time

SHORTEST, LONGEST = 0.005, 0.030


def withhold(core: int, share: float, end: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.monotonic() < end:
        time.sleep(random.uniform(SHORTEST, LONGEST) * (1 - share) / share)
        until = time.monotonic() + random.uniform(SHORTEST, LONGEST)
        while time.monotonic() < until:
            pass


def tie(pid: str, cores: set[int], end: float) -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(2))
    turns, tied = itertools.cycle(cores), set[str]()
    while time.monotonic() < end:
        for thread in sorted(set(os.listdir(f"/proc/{pid}/task")) - tied):
            os.sched_setaffinity(int(thread), {next(turns)})
            tied.add(thread)
        time.sleep(0.1)


def main() -> None:
    share, end = float(sys.argv[1]), time.monotonic() + float(sys.argv[2])
    if not 0 < share <= 0.9:
        sys.exit("the share must be above 0 and at most 0.9")
    cores = os.sched_getaffinity(0)
    for core in cores:
        if os.fork() == 0:
            withhold(core, share, end)
            return
    if len(sys.argv) > 3:
        tie(sys.argv[3], cores, end)
    for _ in cores:
        os.wait()


if __name__ == "__main__":
    main()
