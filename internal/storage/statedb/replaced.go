package statedb

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// replacedIn lists what the keys of a page had in the past, as far as that has changed.
//
// Any number of keys may have come and gone since, so beyond a few it leaves out those that were absent then and
// are absent now. The list is then no longer than the page was, and is. That takes reading the buckets. It tells
// unread of each that is damaged, and the list is not complete for those.
func (d *disk) replacedIn(p past, n *node, at proof.Prefix, unread func(bucket proof.Prefix, damage error)) (leaves []leaf, _ error) {
	var present []leaf // nil until it is needed
	absent := 0
	for l, err := range d.merge(p.leaves(), at.Bits, lastOf(at.Bits, at.Len)) {
		if err != nil {
			return nil, err
		}
		if l.size() == 0 {
			if absent++; absent == d.limits.waitingLeaves {
				if present, err = d.pathsIn(n, at, unread); err != nil {
					return nil, err
				}
			}
			if _, isPresent := findLeaf(present, &l.path); !isPresent && absent >= d.limits.waitingLeaves {
				continue
			}
		}
		leaves = append(leaves, *l)
	}
	return leaves, nil
}

// pathsIn lists, as leaves, every path that a page's buckets or its waiting leaves have.
func (d *disk) pathsIn(n *node, at proof.Prefix, unread func(bucket proof.Prefix, damage error)) ([]leaf, error) {
	r := &reader{disk: d}
	var stored []leaf
	for _, each := range bucketsOf(nil, n, at) {
		b, err := r.readBucket(n.data, int(each.index), nil)
		for i := 0; err == nil && i < len(b.groups); i++ {
			var entries []byte
			entries, err = r.group(&b, i)
			for w := range chain.WritesOf(entries) {
				stored = append(stored, leaf{path: *pathOf(w.Key)})
			}
		}
		if errors.Is(err, ErrCorrupt) {
			unread(each.at, err)
		} else if err != nil {
			return nil, err
		}
	}
	return overlay(nil, stored, page(n.data).waiting()), nil
}
