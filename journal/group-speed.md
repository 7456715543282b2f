# Making a group fast

**Problem.** With members 20, 90 and 100 ms apart, at 1 MiB every 100 ms and 0.1% loss, the [first replicated journal](replicated-journal.md) missed all three of its targets.
