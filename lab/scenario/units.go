package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Rate is in bits a second, and is written like 50Mbit.
type Rate int64

// Units of Rate.
const (
	Kbit Rate = 1000
	Mbit      = 1000 * Kbit
	Gbit      = 1000 * Mbit
)

// UnmarshalText reads a number followed by kbit, Mbit or Gbit.
func (r *Rate) UnmarshalText(text []byte) error {
	if string(text) == "0" {
		*r = 0
		return nil
	}
	n, ok := scaled(string(text), map[string]float64{"kbit": 1e3, "Mbit": 1e6, "Gbit": 1e9})
	*r = Rate(n)
	if !ok {
		return fmt.Errorf("%q is not a rate, such as 50Mbit", text)
	}
	return nil
}

func (r Rate) String() string { return strconv.FormatFloat(float64(r)/1e6, 'f', -1, 64) + "Mbit" }

// MarshalText writes the rate in Mbit.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// Mbit is the rate in Mbit/s.
func (r Rate) Mbit() float64 { return float64(r) / float64(Mbit) }

// Time is how long so many bytes take at this rate.
func (r Rate) Time(bytes int64) time.Duration {
	return time.Duration(float64(bytes) * 8e9 / float64(r))
}

// Bytes is a size, and is written like 2000, 2KB or 1MiB.
type Bytes int64

// UnmarshalText reads a number, with or without a unit.
func (b *Bytes) UnmarshalText(text []byte) error {
	n, ok := scaled(string(text), map[string]float64{
		"": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30,
	})
	*b = Bytes(n)
	if !ok {
		return fmt.Errorf("%q is not a size, such as 2KB or 1MiB", text)
	}
	return nil
}

func scaled(text string, units map[string]float64) (float64, bool) {
	unit := strings.TrimLeft(text, "0123456789.")
	n, err := strconv.ParseFloat(strings.TrimSuffix(text, unit), 64)
	scale, known := units[strings.TrimSpace(unit)]
	return n * scale, err == nil && known
}

// Retention is a node's --history: a number of blocks, or "all". Zero is the
// node's default.
type Retention int64

// Archive keeps everything.
const Archive Retention = -1

// UnmarshalText reads "all" or a number of blocks.
func (r *Retention) UnmarshalText(text []byte) error {
	n, err := numberOr("all", text)
	*r = Retention(n)
	return err
}

// MarshalText writes what UnmarshalText reads.
func (r Retention) MarshalText() ([]byte, error) { return textOr("all", int64(r)), nil }

// Subnets says how a group's addresses are spread over /16s: packed into a
// number of subnets that nobody else uses, "own" for one each, or by default
// mixed in with everyone else's.
type Subnets int

// OwnSubnets gives each address a subnet to itself.
const OwnSubnets Subnets = -1

// UnmarshalText reads "own" or a number of subnets.
func (s *Subnets) UnmarshalText(text []byte) error {
	n, err := numberOr("own", text)
	*s = Subnets(n)
	return err
}

// MarshalText writes what UnmarshalText reads.
func (s Subnets) MarshalText() ([]byte, error) { return textOr("own", int64(s)), nil }

// numberOr reads a count, or the word that stands for -1.
func numberOr(word string, text []byte) (int64, error) {
	if string(text) == word {
		return -1, nil
	}
	n, err := strconv.ParseUint(string(text), 10, 31)
	if err != nil {
		return 0, fmt.Errorf("%q is neither %q nor a number", text, word)
	}
	return int64(n), nil
}

func textOr(word string, n int64) []byte {
	if n == -1 {
		return []byte(word)
	}
	return strconv.AppendInt(nil, n, 10)
}
