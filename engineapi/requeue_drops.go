package engineapi

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"
)

var (
	errLacksFunds = errors.New(lacksFunds)
	errUnderFloor = errors.New("the base fee cannot fall to its bid")
)

// drops are the transactions that one block has found unfit. Each takes its sender's later ones with it.
type drops struct {
	first []transaction
	why   []error
	from  map[common.Address]uint64
}

func (d *drops) add(t transaction, why error) {
	if d.from == nil {
		d.from = map[common.Address]uint64{}
	}
	d.first, d.why, d.from[t.sender] = append(d.first, t), append(d.why, why), t.nonce
}

func (d *drops) covers(t transaction) bool {
	from, ok := d.from[t.sender]
	return ok && t.nonce >= from
}

// drop makes drops final, wherever those transactions are: among the kept ones, in the pool, and in the saved blocks.
// The first step fails for a leader that has been replaced, whose client may be behind.
func (q *Requeue) drop(ctx context.Context, term uint64, waiting *backlog, d drops) error {
	at := q.kept.nextStamp(term)
	var hashes [][]byte
	for _, t := range waiting.inEveryVersion(d.covers) {
		hashes = append(hashes, at.encodeDropOf(t.Hash()))
	}
	for _, e := range q.kept.entries() {
		if !e.isDrop() && d.covers(e.transaction) {
			hashes = append(hashes, at.encodeDropOf(e.Hash()))
		}
	}
	if err := q.dropKept(at, d.first); err != nil {
		return err
	} else if err := q.emptyPool(ctx); err != nil {
		return err
	}
	var items [][]byte
	for _, id := range waiting.from.ids() {
		items = append(items, id.Hash[:])
	}
	for _, t := range d.first {
		items = append(items, t.slot.encode())
	}
	if err := q.add(append(waiting.from.newRecord(ofDrops, items), waiting.from.newRecord(ofDropped, hashes)...), waiting); err != nil {
		return err
	}
	q.unshared.Store(true)
	waiting.remove(d.covers)
	err := q.shareDrops(ctx)
	for i, t := range d.first {
		q.cfg.Log.Warn("dropping a removed transaction, and its sender's later ones", "hash", t.Hash(), "error", d.why[i])
	}
	return err
}

// shareDrops comes before any block that leaves out a removed transaction.
func (q *Requeue) shareDrops(ctx context.Context) error {
	if !q.unshared.Load() {
		return nil
	}
	err := q.withMajority(ctx, 0, q.exchangeWith)
	q.unshared.Store(err != nil)
	return err
}
