package sequencer

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/vet"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// SubmitRules commits a rules record to the journal, and then publishes it through the node. The signers go by it at once.
//
// It refuses a record that lists a key for a later block which the leader lacks, that changes the key of a settled or certified
// block, or that has a finality key which was used before. Without force it also refuses one that may void a confirmed block, and
// a certificate that the record carries must be for a block of the signer's chain. With force the void blocks
// are given up as by an Unwind, and a lone signer must then call Lead, or be opened again.
//
// Anybody can publish a signed record, also one that was refused. So the next must have a higher number, which the refusal names.
// Who may call it, and its errors, are as for Settle. A record that is in force already succeeds.
func (s *Sequencer) SubmitRules(ctx context.Context, r *chain.Record, force bool) error {
	return s.log.SubmitRules(ctx, r, force)
}

// genesis is the chain's, under the journal's rules record.
func (s *Sequencer) genesis() *chain.Genesis { return s.journal.Genesis() }

// keyAt is the key with which to sign at a height. If the signer lacks that, it is Config.Key.
func (s *Sequencer) keyAt(height uint64) crypto.Signer {
	if key := s.cfg.find(s.genesis().SequencerKey(height)); key != nil {
		return key
	}
	return s.cfg.Key
}

// find returns the signer's key that has a public half, or nil.
func (c *Config) find(public []byte) crypto.Signer {
	keys := []crypto.Signer{c.Key, c.NextKey}
	is := func(key crypto.Signer) bool { return key != nil && ed25519.PublicKey(public).Equal(key.Public()) }
	if !slices.ContainsFunc(keys, is) && c.Keys != nil {
		keys = c.Keys()
	}
	if i := slices.IndexFunc(keys, is); i >= 0 {
		return keys[i]
	}
	return nil
}

// checkKeysFrom fails unless the signer has every key that a genesis lists from a height on.
func (c *Config) checkKeysFrom(genesis *chain.Genesis, height uint64) error {
	for _, s := range genesis.Sequencers {
		if at := max(s.FromHeight, height); c.find(genesis.SequencerKey(at)) == nil {
			return fmt.Errorf("the signer lacks the key %#x, which the rules record lists for block %d; give that to every signer, by Config.Keys", []byte(genesis.SequencerKey(at)), at)
		}
	}
	return nil
}

// lastKeyFrom is the lowest height, from a given one, that has the last key. A signer that does not know how far the chain has come
// asks for no earlier key, which may be a stolen one. Its takeover checks the key that it then needs.
func lastKeyFrom(genesis *chain.Genesis, height uint64) uint64 {
	return max(height, genesis.Sequencers[len(genesis.Sequencers)-1].FromHeight)
}

// checkLaterKeys fails unless the signer has every key that the journal's rules record lists from a height on.
func (s *Sequencer) checkLaterKeys(height uint64) error {
	if s.journal.Record() == nil {
		return nil
	}
	return s.cfg.checkKeysFrom(s.genesis(), height)
}

func (c commands) SubmitRules(ctx context.Context, r *chain.Record, force bool) error {
	if err := c.next.locked(func() error { return c.commitRules(ctx, r, force, false) }); err != nil {
		return err
	} else if err := c.shareRules(ctx); err != nil {
		return fmt.Errorf("%w: rules record %s is committed, and the signers will publish it, but the node has not taken it yet: %v", ErrUndecided, r.ID(), err)
	}
	return nil
}

// commitRules needs the appender's lock. A record that is public already is refused only if the signers cannot go by it.
func (m *member) commitRules(ctx context.Context, r *chain.Record, force, public bool) error {
	refused := func(reason error) error {
		return fmt.Errorf("%w: not taking the rules record: %w", journal.ErrRejected, reason)
	}
	a := &m.next
	if a.closed || a.genesis == nil {
		return refused(errNotBuilding)
	}
	rules := m.ownRules(a.Decisions)
	if r != nil && r.Validate() == nil && r.ID() == rules.Record.ID() {
		return commands{m}.decide(ctx, a.Decisions) // which shows that this member still leads
	}
	next, err := a.genesis, error(nil)
	if r == nil || r.Validate() != nil || r.ID() != next.Record().ID() { // or else the genesis file has it
		next, err = a.genesis.With(r)
	}
	if err != nil {
		return refused(err)
	} else if !m.majorityHasRulesKeys() {
		return refused(errors.New("no majority of the members is known to have this member's rules keys; give them all the same genesis file"))
	} else if held := cmp.Or(a.Rules, &rules).Record.ID(); held.Outlasts(r.ID()) {
		return refused(fmt.Errorf("the journal has record %s, of other rules keys, so this member's genesis file is out of date; restart it and its node with the chain's current file", held))
	} else if err := vet.Number(r, lastNumber(rules, a.genesis)); err != nil && !public { // before it can count as offered
		return refused(err)
	}
	status, err := m.cfg.Node.Status(ctx)
	if err != nil {
		return refused(err)
	}

	decisions := a.Decisions
	decisions.Rules = &rules
	voids, reason := m.checkVoids(status, next, force)
	if reason == nil && !public && r.ID() != recordOf(status) {
		reason = m.checkMistakes(ctx, status, &decisions, next, force)
	} else if c := vet.NewCertificate(a.genesis, next); reason == nil && c != nil {
		if h := m.journal.Header(c.Block); h != nil && next.VerifyHeader(h) == nil {
			_ = m.settleCertified(ctx, &decisions, c) // a public record stands whatever its certificate
		}
	}
	if reason != nil {
		if r.ID().Beats(rules.Offered) && m.log.CheckFormat(journal.RulesFormat) == nil {
			decisions = a.Decisions
			rules.Offered, decisions.Rules = r.ID(), &rules
			m.proposeDecisions(decisions)
		}
		return refused(fmt.Errorf("%w; any other record must have number %d or higher", reason, max(rules.Offered.Number, r.Number)+1))
	}

	m.cfg.Log.Info("committing a rules record", "record", r.ID(), "voids", voids)
	rules.Retired = retiredBy(next, a.genesis, rules.Retired)
	rules.Sequencers, rules.Record = r.Sequencers, r
	if !voids {
		return commands{m}.decide(ctx, decisions)
	}
	return m.decideAndRetake(decisions) // which gives up the void blocks
}

// ownRules is a copy of the journal's rules, without a record of other rules keys than those of this member's genesis file.
func (m *member) ownRules(d journal.Decisions) journal.Rules {
	own := m.cfg.Genesis.Rules.ID()
	rules := *cmp.Or(d.Rules, &journal.Rules{Sequencers: m.recordedKeys(d)})
	if rules.RulesKeys != own {
		rules.RulesKeys, rules.Record, rules.Offered = own, nil, chain.RecordID{}
	}
	return rules
}

func (m *member) majorityHasRulesKeys() bool {
	others, majority := m.log.Others()
	return 1+countOf(others, func(s journal.Standing) bool { return s.RulesKeys == m.cfg.Genesis.Rules.ID() }) >= majority
}

// checkVoids reports whether a genesis under a new record voids the signer's blocks, and fails if the signer may not or cannot go by it.
func (m *member) checkVoids(status api.Status, next *chain.Genesis, force bool) (voids bool, _ error) {
	a, now := &m.next, m.journal.State()
	var top uint64 // the highest block that may be confirmed
	if tip := cmp.Or(a.tip, now.Base); tip != nil {
		top = tip.Height
	}
	from, changes := a.genesis.FirstChange(next)
	if now.Disowned != nil {
		top = now.Disowned.Height - 1
		if void := m.firstVoid(now, next); void != nil && (!changes || from > top) {
			from, changes, top = void.Height, true, max(void.Height, now.Tip.Height)
		}
	}
	hasIt := !next.Record().ID().Beats(recordOf(status)) // so all that the node has is valid by it
	bound := a.Settled.Height
	if !hasIt && m.inDoubt() {
		top = max(top, status.Head.Height)
	}
	if !hasIt {
		bound = max(bound, m.knownFinal(status, next))
	}
	switch voids = changes && from <= top; {
	case voids && from <= bound:
		return voids, fmt.Errorf("it changes the key of block %d, and block %d is settled or final", from, bound)
	case voids && !force:
		return voids, voidsConfirmed{from, top}
	case voids:
		top = from - 1
	}
	if hasIt && !voids {
		top = max(top, status.Head.Height)
	}
	if hasIt && !voids && (now.Tip == nil || m.inDoubt()) {
		top = lastKeyFrom(next, top+1) - 1
	}
	return voids, m.cfg.checkKeysFrom(next, max(top, m.cfg.Genesis.Block0.Height)+1)
}

// firstVoid is the lowest of the blocks that this member disowns which the next genesis disowns too, or nil. The others may have confirmed them all.
func (m *member) firstVoid(now journal.State, next *chain.Genesis) (void *chain.Header) {
	if next.VerifyHeader(now.Disowned) != nil {
		return now.Disowned
	}
	for h := now.Tip; h != nil && h.Height > now.Disowned.Height; h = m.journal.Recall(h.ParentRef()) {
		if next.VerifyHeader(h) != nil {
			void = h
		}
	}
	return void
}

// inDoubt reports whether the network may have confirmed blocks that neither the journal nor the node has.
func (m *member) inDoubt() bool { return !m.reigning() && !m.log.Current() }

// knownFinal is the greatest height at which the node's chain is final, or some member's node has finality for a block of the signer's.
// A certificate that is not applied yet counts only if the next genesis keeps its key.
func (m *member) knownFinal(status api.Status, next *chain.Genesis) uint64 {
	height := status.Finalized.Height
	others, _ := m.log.Others()
	if bytes.Equal(next.CurrentFinalityKey(), m.next.genesis.CurrentFinalityKey()) {
		others = append(others, journal.Standing{Finalized: status.Certified})
	}
	for _, s := range others {
		if m.journal.Header(s.Finalized) != nil {
			height = max(height, s.Finalized.Height)
		}
	}
	return height
}

func lastNumber(rules journal.Rules, g *chain.Genesis) uint64 {
	return max(rules.Record.ID().Number, rules.Offered.Number, g.Record().ID().Number)
}

// checkMistakes judges a record as a node does, once it has passed checkVoids. It settles the block of a new certificate.
func (m *member) checkMistakes(ctx context.Context, status api.Status, d *journal.Decisions, next *chain.Genesis, force bool) error {
	current, r := m.next.genesis, next.Record()
	known := vet.Known{Certified: status.Certified.Height, Number: lastNumber(*d.Rules, current), Retired: d.Rules.Retired}
	if m.inDoubt() {
		known.Doubt = errors.New("the signers do not know yet how far the chain has come; submit it again once they build")
	}
	if c := vet.NewCertificate(current, next); c != nil {
		known.OffChain = m.settleCertified(ctx, d, c)
	}
	known.Final = max(d.Settled.Height, status.Finalized.Height)
	err := vet.Record(current, next, known, force)
	if err == nil && r.Number <= d.Rules.Offered.Number && r.ID() != d.Rules.Offered {
		return fmt.Errorf("the signers have refused record %s, which anybody may still publish", d.Rules.Offered)
	}
	return err
}

// settleCertified has some decisions settle the block of a record's certificate, or fails if the signers could not keep that.
func (m *member) settleCertified(ctx context.Context, d *journal.Decisions, c *chain.Certificate) error {
	tip := m.journal.State().Base
	if tip == nil {
		return errNotBuilding
	}
	err := commands{m}.checkSettleable(ctx, tip.Ref(), c.Block, false)
	if err == nil && c.Block.Height > d.Settled.Height {
		d.Settled = c.Block
	}
	return err
}

// retiredBy adds the keys that one genesis has and the next lacks.
func retiredBy(next, last *chain.Genesis, retired []chain.Bytes) []chain.Bytes {
	keysOf := func(g *chain.Genesis) []chain.Bytes {
		keys := []chain.Bytes{chain.Bytes(g.CurrentFinalityKey())}
		for _, s := range g.Sequencers {
			keys = append(keys, s.PublicKey)
		}
		return keys
	}
	retired = slices.Clone(retired)
	for _, key := range append(keysOf(last), last.FinalityKey) {
		if !slices.ContainsFunc(slices.Concat(retired, keysOf(next)), func(known chain.Bytes) bool { return bytes.Equal(known, key) }) {
			retired = append(retired, key)
		}
	}
	return retired
}

func recordOf(status api.Status) chain.RecordID {
	return chain.RecordID{Number: status.Rules, Hash: status.RulesHash}
}

// followRules comes before each block. It commits the node's rules record, or the genesis file's, if that
// beats the journal's, and fails if that cannot be done.
func (m *member) followRules(ctx context.Context, status api.Status) error {
	m.next.lock()
	defer m.next.unlock()
	r, err := m.betterRecord(ctx, status)
	if r == nil {
		return err
	}
	if err = m.commitRules(ctx, r, false, true); err == nil {
		return nil
	}
	stop := fmt.Errorf("its node or its genesis file has rules record %s, so nothing is signed until the journal has that or a better one: %v", r.ID(), err)
	if void, ok := errors.AsType[voidsConfirmed](err); ok {
		return &Conflict{chain.Ref{Height: void.from, Hash: r.ID().Hash}, stop}
	}
	return stop
}

// betterRecord is the node's or the genesis file's, or nil if neither beats the journal's. The caller holds the appender's lock.
func (m *member) betterRecord(ctx context.Context, status api.Status) (*chain.Record, error) {
	logged, own := m.ownRules(m.next.Decisions).Record.ID(), m.cfg.Genesis.Record()
	switch atNode := recordOf(status); {
	case atNode.Beats(logged) && atNode.Beats(own.ID()):
		return m.cfg.Node.Rules(ctx)
	case own.ID().Beats(logged) && !m.awaitsNewFile():
		return own, nil
	}
	return nil, nil
}

// awaitsNewFile reports that the genesis file has the journal's own record under new rules keys, which some member has yet to get.
// Both files then give the same keys for blocks, so every member can build until the last has restarted. The caller holds the appender's lock.
func (m *member) awaitsNewFile() bool {
	others, _ := m.log.Others()
	return m.next.Rules != nil && m.next.Rules.Record.ID() == m.cfg.Genesis.Record().ID() &&
		(!m.majorityHasRulesKeys() || slices.ContainsFunc(others, func(s journal.Standing) bool { return s.RulesKeys != m.cfg.Genesis.Rules.ID() }))
}

// voidsConfirmed is the refusal that force lifts.
type voidsConfirmed struct{ from, top uint64 }

func (v voidsConfirmed) Error() string {
	return fmt.Sprintf("it changes the key of block %d, and block %d may be confirmed; name a later height, or submit it with force to give those blocks up", v.from, v.top)
}

var errOtherRulesKeys = errors.New("the journal has a rules record of other rules keys than its genesis file lists; restart it and its node with the chain's current file, which must hold a record")

// shareRules hands the node the journal's rules record, if it has one that this member can check.
// A node takes a record's certificate only with a new finality key, so one for the settled block is also submitted by itself.
func (s *Sequencer) shareRules(ctx context.Context) error {
	r := s.journal.Record()
	if r == nil {
		return nil
	} else if err := s.cfg.Node.SubmitRules(ctx, r, true); err != nil {
		return err
	}
	if c := s.settledCertificate(); c != nil {
		_ = s.cfg.Node.ForceCertificate(ctx, c) // the record stands without it, and signers that need it stop and say so
	}
	return nil
}

// settledCertificate is that of the journal's record if it is for the settled block, or else nil.
func (s *Sequencer) settledCertificate() *chain.Certificate {
	if r := s.journal.Record(); r != nil {
		if c := r.FinalityCertificate(); c != nil && c.Block == s.journal.State().Settled {
			return c
		}
	}
	return nil
}

// shareRulesSoon does that for a node that lacks the record or that certificate, while blocks go on. A node may take seconds to agree on it with its peers.
func (m *member) shareRulesSoon(status api.Status) {
	c, own := m.settledCertificate(), m.journal.Record().ID()
	lacksCertificate := c != nil && own == recordOf(status) && status.Certified.Height < c.Block.Height
	if (own.Beats(recordOf(status)) || lacksCertificate) && !m.sharing.Swap(true) {
		m.running.Go(func() {
			defer m.sharing.Store(false)
			_ = m.shareRules(m.ctx) // it is tried again
		})
	}
}
