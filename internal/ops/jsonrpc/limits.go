package jsonrpc

import "time"

// What one request may be.
const (
	// MaxRequestBytes is twice the largest query, and bounds the time that parsing
	// takes, which cannot be interrupted. Config.RequestBytes may allow more.
	MaxRequestBytes = 1280 << 10
	// MaxBatchCalls bounds the errors that one message can ask for.
	MaxBatchCalls = 100
	// MaxSubscriptions is for each connection. A few are enough, since one filter can name many keys.
	MaxSubscriptions = 8

	// maxHeadBytes bounds a request's line and headers, and is each connection's
	// read buffer. Common proxies allow the same for a single header.
	maxHeadBytes = 8 << 10
	// maxHeaders is several times what a browser and a proxy send together.
	maxHeaders = 100
	// maxValues bounds the JSON values in a message, to some milliseconds of decoding. Keys of
	// the usual size reach MaxRequestBytes first. A server with no limit on workers allows more.
	maxValues = 20_000
	// maxDepth bounds nesting, for which the decoder takes stack that nobody is charged
	// for. It is over twice that of a batch of blocks.
	maxDepth = 16
	// maxIDBytes bounds the one part of a request that is echoed.
	maxIDBytes = 256
	// maxReplyBytes is where a batch stops being answered.
	maxReplyBytes = 16 << 20
)

// Time on the processor and the disk.
const (
	// quantum is how long a task keeps a worker while others wait. It is some tens
	// of ordinary queries, so that changing tasks costs little.
	quantum = time.Millisecond
	// heavyWhileYielding is how much costly work may still be done for callers while the
	// node applies a block. A few honest callers never use it up, and so never wait.
	heavyWhileYielding = 10 * time.Millisecond
	// lentPerWorker reads may wait for the disk, each with a thread and a bucket, for about lentBurst. With seven
	// workers that is 20,000 queries a second of which half wait for 8 ms, as behind the reads of a block.
	lentPerWorker = 12
	lentBurst     = 10 * time.Millisecond
	// steadyLentPerWorker may wait on average. More would only take the disk from blocks, and lengthen its queue for all.
	steadyLentPerWorker = 2
	// lightTurn is about what an ordinary query takes.
	lightTurn = 50 * time.Microsecond
	// lightReadBytes holds an ordinary query, and keeps a light turn short even if all
	// that it reads is WebSocket pings.
	lightReadBytes = 1 << 10
	// heavyRequestBytes is the size from which reading and decoding a request count as costly.
	heavyRequestBytes = 16 << 10
	// defaultTimeout is over twice what the largest query at the head needs when every
	// key is read from the disk. A caller that has waited for longer is better served by
	// an error, and by another node.
	defaultTimeout = 2 * time.Second
	// hangUpCheckAfter is how old a message is before we look whether its caller has
	// gone. One that closes only its sending side looks the same, and still gets
	// any quick answer.
	hangUpCheckAfter = 10 * time.Millisecond
	// hangUpCheckEvery is how often we look again while a message waits.
	hangUpCheckEvery = time.Second
	// acceptsPerWorker is how many connections a second are accepted for each worker.
	// That costs about a sixth of a core.
	acceptsPerWorker = 3000
	acceptBurst      = 128
)

// Memory and connections.
const (
	// MaxConnections is room for 10,000 subscribers beside other callers. Fewer are kept
	// with less memory, or with fewer Config.Connections.
	MaxConnections = 12_288
	// ConnectionBytes is what a connection holds outside budgetBytes: its buffers, the stacks
	// of its goroutines, and what needs no reservation.
	ConnectionBytes = 64 << 10
	// Connections may take leastConnectionsBytes, and one in connectionsShare of the node's
	// memory. That is the part which its state, its blocks and its peers leave.
	leastConnectionsBytes = 16 << 20
	connectionsShare      = 8
	// A node with FullMemoryBytes or more gives callers all of budgetBytes.
	// A smaller one gives less in proportion, or the collector would thrash. They always get
	// at least their share of LeastMemoryBytes, which is enough for any answer.
	FullMemoryBytes  = 1 << 30
	LeastMemoryBytes = FullMemoryBytes / 4
	// evictionSample is how many connections are compared to find one to close. An
	// honest one is picked only if none of the others is a worse offender.
	evictionSample = 32
	// A caller has clearly more connections than another if it has one in fairMargin more.
	fairMargin = 8
	// maxCandidates is how many connections beyond the limit may wait to be admitted or refused. Each holds
	// only the head of a request. They take at most one in candidateShare of the descriptors.
	maxCandidates  = 64
	candidateShare = 32
	// See lateRefusals. Each of maxLateRefusals holds a descriptor and a timer.
	promptRefusals  = 100
	refusalDelay    = time.Second
	maxLateRefusals = 4096
)

// Reserving memory.
const (
	// FreeBytes is what a request, a reply, and a connection's first filter may each take without a
	// reservation, so ordinary ones never wait.
	FreeBytes = 8 << 10
	// PieceBytes is about what the kernel takes each time that it has made room.
	PieceBytes = unsentBytes / 2
	// A frame may be longer than a piece by one in frameGrowth of what came before it.
	frameGrowth = 8
	// unsentBytes is how much the kernel keeps for a caller that does not read.
	// Without a limit it keeps megabytes, which we could not count.
	unsentBytes = 128 << 10

	// budgetBytes is all of a server's pools. An address gets no more once it has all but one in othersShare of one.
	budgetBytes = 96 << 20
	othersShare = 4
	// keptStandings is how many addresses a pool remembers, in about 200 bytes each.
	keptStandings = 4096

	// smallRequestBytes leaves room in FreeBytes for a request's decoding.
	smallRequestBytes = 3 << 10
	// A method keeps at most keptValues as slices, each of which takes decodedValueBytes beside its text.
	keptValues        = 1024
	decodedValueBytes = 64
	// subscriptionBytes is a subscription's goroutine and its bookkeeping.
	subscriptionBytes = FreeBytes + 512

	// See stall. No reply keeps others waiting for much more than 2 * progressShare * stalledAfter.
	stalledAfter    = time.Second
	progressShare   = 8
	stallCheckAfter = 5 * time.Millisecond
	stallCheckEvery = stalledAfter / 4
	// memoryTimeout is how long a request waits for memory while the queue stands still, or its address has its share.
	// A turn of a caller that never reads takes stalledAfter.
	memoryTimeout = 4 * stalledAfter
)

// Timeouts.
const (
	// transferTimeout is for reading a request: time for a full block at 2 Mbit/s.
	transferTimeout = 15 * time.Second
	// idleTimeout ends an HTTP connection that neither asks nor takes progressBytes, which is 17 kbit/s.
	// The kernel makes room in steps, so much less could not be seen.
	idleTimeout   = time.Minute
	progressBytes = unsentBytes
	// pingEvery is well within the time for which proxies keep a silent WebSocket: a minute for nginx, and half that for some.
	pingEvery = 20 * time.Second
	// lingerTimeout and lingerBytes bound what is discarded before a close. Closing
	// with input unread would reset the connection, and lose the last reply.
	lingerTimeout = time.Second
	lingerBytes   = 8 << 20
	// acceptPause follows a failure to accept, such as running out of descriptors.
	acceptPause = 100 * time.Millisecond
	// proxyGrace is how long a proxy's connections outlast the listener, after a drain.
	proxyGrace = time.Second
	// closeGrace is how long calls in flight may take once the server closes.
	closeGrace = time.Second
	// verdictGrace is the same for a message that has begun an unrepeatable method, which its caller cannot take to another node.
	verdictGrace = 10 * time.Second
)

// Allowance is how many connections a server keeps in a node with some memory,
// and how many bytes they may hold between them beyond ConnectionBytes each.
func Allowance(memoryBytes int) (connections, bytes int) {
	connections = min((leastConnectionsBytes+memoryBytes/connectionsShare)/ConnectionBytes, MaxConnections)
	return connections, budgetBytes * min(max(memoryBytes, LeastMemoryBytes), FullMemoryBytes) / FullMemoryBytes
}
