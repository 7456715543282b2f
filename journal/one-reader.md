# One reader, and a poller that is never left

**Decision.** One goroutine reads both UDP sockets and fires the policies' timers, and a batch of datagrams shares a turn. A query that may wait long for the disk first wakes a thread to poll in its place.
