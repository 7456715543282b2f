// Package reputation decides how a peer is scored, what its score means, and who is
// banned. Every parameter of that is in this file. Other policies only report conduct,
// through machine.Judge, and act on the answers.
//
// A score has two parts. Credit comes from verified bytes that were needed, and
// saturates, so an hour of good service is worth no more than a minute of it.
// Doubt comes from failures, each of which also takes most of the credit, so two
// in a row make the best peer worse than a stranger. Both parts fade.
// No score, however low, leads to a ban: only a lie does.
//
// Doubt outlives the connection and sticks to the host, so neither dialling
// again nor a new identity sheds it. Credit ends with the connection.
//
//   - A [Record] is one connection's conduct, and gives its score.
//   - The [Scoreboard] compares the records, and says which peer should lose its slot.
//   - [Memory] holds bans, and the doubt of hosts that have left.
//   - [Suspects] are muted, and not banned, as they or this node may have missed a key rotation.
package reputation

import "time"

// The score of one peer.
const (
	creditHalfLife = 20 * time.Second
	doubtHalfLife  = time.Minute
	// halfCredit is the recent service, in bytes, that earns half of all credit:
	// about one chunk of each block.
	halfCredit = 256 << 10
	// doubtPerFailure makes one failure survivable and three damning.
	doubtPerFailure = 0.25
	// creditAfterFailure is the share of its earlier service that a peer keeps when it fails.
	creditAfterFailure = 0.1
	// oneMishap is the time within which failures count once, since one lost
	// packet can make many requests late.
	oneMishap = time.Second
	// maxReasons is how many kinds of failure are told apart for operators.
	maxReasons = 4
)

// What a score costs a peer.
const (
	// PoorScore is where a peer starts to lose its slot: after about two failures
	// with little service between them.
	PoorScore = -0.4
	// poorStreak failures with no service between them lose the slot whatever the score.
	poorStreak = 2
	// doubtfulScore is where a peer is no longer admitted, dialled or recommended.
	doubtfulScore = PoorScore / 2
	// mainShare is the share of a node's recent download that keeps a peer in its
	// slot however it scores. At most three peers can have more.
	mainShare = 0.25
	// Betrayers is how many peers must fail together for it to look planned.
	Betrayers = 6
	// waryFor is how long a failure or a betrayal keeps the node looking for better peers.
	waryFor = 2 * time.Minute
)

// What is remembered of peers that have left.
const (
	// rememberedDoubt is the least doubt that outlives a connection.
	rememberedDoubt = doubtPerFailure / 2
	// hostDoubtHalfLife is long, so that staying away is not a quick way to be forgiven.
	hostDoubtHalfLife = 10 * doubtHalfLife
	// BanTime is long enough to make lying costly, and short enough that a node
	// whose memory flipped a bit is not lost for good.
	BanTime = time.Hour
	// hostStrikes is how many of a host's identities may be banned before all of
	// them are refused. Honest nodes can share an address with one liar.
	hostStrikes = 3
	// maxRemembered bounds each table. An attacker who overflows one frees only
	// its own oldest entries, which it could replace with new identities anyway.
	maxRemembered = 4096
)

// Peers whose genesis lists other keys than this node's, and whose signatures do not verify.
const (
	// suspectFor is how long a suspect is not dialled again.
	suspectFor = time.Minute
	// lateSuspectFor is the same where one side may have no other way to hear of finality. It costs a handshake and two signature checks.
	lateSuspectFor = 10 * time.Second
	// maxSuspects is above the peers that a node has. One that is pushed out can
	// come back early, as it could have with a new identity.
	maxSuspects = 512
)
