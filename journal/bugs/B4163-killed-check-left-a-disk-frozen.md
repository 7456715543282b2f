# B4163. A check that was killed could leave its disk frozen for good

**Fixed.** A process outside the check's group thaws the disk when the check ends. It freezes nothing but a mount point.

## How it showed

A tester (a model) killed the rig's process group while a disk hung, as a runner does after its time limit. A writer stayed in an uninterruptible wait, and kept the loop device and the image.

## Cause

Only a `finally` thawed the disk.

## Test

By hand: the same kill now leaves no process and no loop device. The job `group-far` freezes a disk in this way.
