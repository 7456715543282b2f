package group

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/hashicorp/raft"
)

// Member is one signer of a group. As text it is KEY@HOST:PORT, with the key in 0x hex.
type Member struct {
	Key     ed25519.PublicKey
	Address string // HOST:PORT, at which the others reach it
}

// ID is the member's key in 0x hex.
func (m Member) ID() string { return "0x" + hex.EncodeToString(m.Key) }

func (m Member) String() string { return m.ID() + "@" + m.Address }

// MarshalText implements encoding.TextMarshaler.
func (m Member) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Member) UnmarshalText(text []byte) error {
	id, address, _ := strings.Cut(string(text), "@")
	key, err := hex.DecodeString(strings.TrimPrefix(id, "0x"))
	if err != nil || len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("the member %q must be KEY@HOST:PORT, with a public key of %d bytes in 0x hex", text, ed25519.PublicKeySize)
	}
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return fmt.Errorf("the member %q must be KEY@HOST:PORT, with a port from 1 to 65535", text)
	}
	*m = Member{key, address}
	return nil
}

// server puts the key in Raft's address too, so that whoever dials it knows whom to expect.
func (m Member) server() (raft.ServerID, raft.ServerAddress) {
	return raft.ServerID(m.ID()), raft.ServerAddress(m.String())
}

// seat is a member's place in the group. One that was just added is no voter until it has caught up.
type seat struct {
	Member Member
	Voter  bool
}

// roster is who is in the group, in the order of their keys.
type roster []seat

func rosterOf(c raft.Configuration) (r roster) {
	for _, server := range c.Servers {
		var m Member
		_ = m.UnmarshalText([]byte(server.Address)) // it was checked before it was added
		r = append(r, seat{m, server.Suffrage == raft.Voter})
	}
	slices.SortFunc(r, func(a, b seat) int { return slices.Compare(a.Member.Key, b.Member.Key) })
	return r
}

// configurationOf is the same for any order of the members.
func configurationOf(members []Member) raft.Configuration {
	var voters roster
	for _, m := range members {
		voters = append(voters, seat{m, true})
	}
	return voters.configuration()
}

func (r roster) configuration() (c raft.Configuration) {
	for _, s := range r {
		server := raft.Server{Suffrage: raft.Nonvoter}
		if server.ID, server.Address = s.Member.server(); s.Voter {
			server.Suffrage = raft.Voter
		}
		c.Servers = append(c.Servers, server)
	}
	slices.SortFunc(c.Servers, func(a, b raft.Server) int { return strings.Compare(string(a.ID), string(b.ID)) })
	return c
}

// index finds a member by its ID or its address, or returns -1.
func (r roster) index(name string) int {
	return slices.IndexFunc(r, func(s seat) bool {
		return s.Member.ID() == name || s.Member.Address == name || s.Member.String() == name
	})
}

func (r roster) voters() roster {
	return slices.DeleteFunc(slices.Clone(r), func(s seat) bool { return !s.Voter })
}

// answering are the members that have answered at their seats' addresses.
func (r roster) answering(heard answers) roster {
	return slices.DeleteFunc(slices.Clone(r), func(s seat) bool {
		_, ok := heard.from(s.Member)
		return !ok
	})
}

// with adds a machine, unless a seat has both its key and its address.
func (r roster) with(m Member) roster {
	if r.index(m.String()) >= 0 {
		return r
	}
	return append(slices.Clip(r), seat{Member: m})
}

func (r roster) majority() int { return len(r.voters())/2 + 1 }
