package jsonrpc

import "time"

const (
	// MaxRequestBytes admits any valid block, even spelt out write by write.
	MaxRequestBytes = 5 << 20
	// MaxBatchCalls keeps one message from holding a core for long.
	MaxBatchCalls = 100
	// MaxSubscriptions is for each connection. There is one topic, so a few is plenty.
	MaxSubscriptions = 8
	// MaxConnections leaves most of a usual descriptor limit to peers and the
	// disk. Further callers wait to be accepted.
	MaxConnections = 1024

	// maxWebSockets keeps some connections free for health probes, since a
	// WebSocket may rightly stay open for ever.
	maxWebSockets = MaxConnections * 3 / 4
	// maxIDBytes bounds the one part of a request that is echoed.
	maxIDBytes = 256
	// maxReplyBytes is where a batch stops being answered.
	maxReplyBytes = 16 << 20

	// Every connection may hold smallBytes. Whatever is larger is charged to
	// one budget that all share, so slow callers hold a bounded total, and can
	// never make the node refuse an ordinary query.
	smallBytes  = 64 << 10
	budgetBytes = 128 << 20

	// heavySlots is how many large replies are built at once. Each can take
	// some 100 MiB for a moment, and a core.
	heavySlots = 4

	// notificationQueue is how far a subscriber may fall behind before it is
	// disconnected. The queued bytes are shared between subscribers.
	notificationQueue = 1024

	// transferTimeout is for reading a request and for writing a reply: time
	// for a full block at 2 Mbit/s.
	transferTimeout = 15 * time.Second
	// idleTimeout frees the slots of callers that have gone away.
	idleTimeout = time.Minute
	// closeGrace is how long calls in flight may take once the server closes.
	closeGrace = time.Second
)
