package blockstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/tessel-network/tessel/chain"
)

// Format is the version of everything in a store's directory.
const Format = 6

const (
	identityName   = "FORMAT"
	identityLine   = "tessel-blocks %d chain %s salt %08x"
	identityCopies = 4
	// maxWitnesses is how many segments are asked for the store's identity. Three
	// outvote one file that has come from another store.
	maxWitnesses = 3
)

// identity says whose a store is. Nothing can be read without the salt, so the
// identity is in the FORMAT file and also begins every segment.
type identity struct {
	format  int
	genesis string
	salt    uint32 // mixed into every checksum
}

// identityBytes is the length of an encoded identity.
var identityBytes = uint32(len(identity{format: Format, genesis: chain.Hash{}.String()}.encode()))

func (i identity) encode() []byte {
	line := fmt.Appendf(nil, identityLine, i.format, i.genesis, i.salt)
	return fmt.Appendf(line, " sum %08x\n", checksum(line))
}

// decodeIdentity finds the first sound line.
func decodeIdentity(data []byte) (i identity, ok bool) {
	for line := range strings.Lines(string(data)) {
		text, sum, _ := strings.Cut(strings.TrimSpace(line), " sum ")
		if sum == fmt.Sprintf("%08x", checksum([]byte(text))) {
			_, _ = fmt.Sscanf(text, identityLine, &i.format, &i.genesis, &i.salt) // another format may say less
			return i, true
		}
	}
	return i, false
}

func (i identity) check(genesis chain.Hash) error {
	if i.format != Format {
		return fmt.Errorf("%w: it has format %d, and this version of Tessel reads format %d; run the version that wrote it, or sync again into an empty --datadir", ErrIncompatible, i.format, Format)
	}
	if i.genesis != genesis.String() {
		return fmt.Errorf("%w: it belongs to another chain, whose block 0 is %s and not %s; check --genesis and --datadir", ErrIncompatible, i.genesis, genesis)
	}
	return nil
}

// checkIdentifiable fails if only files that cannot be read could say whose the segments are. It changes nothing.
func (s *Store) checkIdentifiable(segments []segment) error {
	file, err := s.logs.read(identityName)
	if _, ok := decodeIdentity(file); ok || len(segments) == 0 {
		return nil
	}
	var failed error
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		failed = cannotRead(s.logs.join(identityName), err)
	}
	for _, seg := range slices.Backward(segments) {
		start, err := s.logs.readAt(seg, 0, make([]byte, identityBytes))
		if _, ok := decodeIdentity(start); ok {
			return nil
		} else if err != nil && failed == nil {
			failed = cannotRead(s.logs.join(seg.name()), err)
		}
	}
	return failed
}

// identify checks that the directory is of this format and chain, or makes it so
// if it is new. It writes the FORMAT file again if that is lost or wrong.
func (s *Store) identify(genesis chain.Hash, segments []segment) (identity, error) {
	file, err := s.logs.read(identityName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return identity{}, err
	}
	unreadable := isUnreadable(err)
	votes, unheard, err := s.witnesses(segments)
	if err != nil {
		return identity{}, err
	}
	if stated, ok := decodeIdentity(file); ok {
		if err := stated.check(genesis); err != nil {
			return identity{}, err
		}
		votes = append(votes, stated)
	}
	if len(votes) == 0 && len(segments) > 0 && (unreadable || unheard) {
		return identity{}, cannotRead(s.logs.join(identityName), syscall.EIO)
	}
	chosen := commonest(votes)
	if len(votes) == 0 {
		var random [4]byte
		_, _ = rand.Read(random[:]) // never fails
		chosen = identity{Format, genesis.String(), binary.BigEndian.Uint32(random[:])}
	}
	want := bytes.Repeat(chosen.encode(), identityCopies)
	if err := chosen.check(genesis); err != nil {
		return chosen, err
	}
	if bytes.Equal(file, want) {
		return chosen, s.logs.sync() // the start that wrote it may have been killed before this, and no head record may outlast it
	}
	if len(segments) > 0 {
		s.report(fmt.Errorf("%s is missing or %w, and is being written again", s.logs.join(identityName), ErrDamaged))
	}
	return chosen, inOrder(func() error { return s.logs.replace(identityName, want) }, s.logs.sync)
}

// witnesses reads the identity from the newest segments that have a sound one, and reports whether any could not be read.
func (s *Store) witnesses(segments []segment) (found []identity, unheard bool, _ error) {
	for _, seg := range slices.Backward(segments) {
		start, err := s.logs.readAt(seg, 0, make([]byte, identityBytes))
		if err != nil && !errors.Is(err, syscall.EIO) {
			return nil, false, err
		}
		unheard = unheard || err != nil
		if i, ok := decodeIdentity(start); ok {
			found = append(found, i)
		}
		if len(found) == maxWitnesses {
			break
		}
	}
	return found, unheard, nil
}

// commonest is the identity with the most votes, and of those the first.
func commonest(votes []identity) (winner identity) {
	count := map[identity]int{}
	for _, vote := range votes {
		count[vote]++
		if count[vote] > count[winner] {
			winner = vote
		}
	}
	return winner
}
