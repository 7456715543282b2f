package engineapi

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	// keptPrefix begins the names of a keptLog's files, and its digit is their format. Each line is a loggedEntries in RLP and its CRC-32, in base64.
	keptPrefix = "kept-1-"
	// logSlackKiB bounds what a start takes up that has been spent since, and so leaves most of the room free.
	logSlackKiB = roomKiB / 8
)

// keptLog saves what a signer keeps, so that after a restart it need not ask the client's pool, which cannot tell what was given up.
//
// Stamps decide between entries, so their order does not matter, and neither does which file has them. A transaction is only
// written, and so outlasts the process. A drop is also synced, so no power cut leaves a transaction without the drop that has ended it.
type keptLog struct {
	dir string

	mu     sync.Mutex
	file   *os.File // nil until the first write, and after a failed one
	kiB    int      // in all files, counted as the room is
	lacks  bool     // some entry could not be written
	closed bool
}

type loggedEntries struct {
	AtMs    uint64 // by the wall clock, from which their ages count on
	Entries []sentEntry
}

func (l loggedEntries) encode() []byte {
	encoded, _ := rlp.EncodeToBytes(l) // which cannot fail for these types
	checked := binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	return append(base64.StdEncoding.AppendEncode(nil, checked), '\n')
}

func decodeLogged(line []byte) (l loggedEntries, ok bool) {
	checked, err := base64.StdEncoding.AppendDecode(nil, line)
	end := len(checked) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(checked[:end]) != binary.BigEndian.Uint32(checked[end:]) || rlp.DecodeBytes(checked[:end], &l) != nil {
		return loggedEntries{}, false
	}
	return l, true
}

func (l *keptLog) files() (paths []string, _ error) {
	all, err := os.ReadDir(l.dir)
	for _, file := range all {
		if strings.HasPrefix(file.Name(), keptPrefix) {
			paths = append(paths, filepath.Join(l.dir, file.Name()))
		}
	}
	return paths, err
}

// read gives every entry with its present age, and reports whether there was any file.
func (l *keptLog) read() (entries []sentEntry, found bool, _ error) {
	paths, err := l.files()
	for _, path := range paths {
		more, err := readLogged(path)
		if err != nil {
			return nil, false, err
		}
		entries = append(entries, more...)
	}
	l.lacks = true // so that the first look makes one file of them
	return entries, len(paths) > 0, err
}

// readLogged passes over a torn end. Of a file that is damaged before that, it gives only the drops, since it may lack some.
func readLogged(path string) (entries []sentEntry, _ error) {
	file, err := os.ReadFile(path)
	isDamaged := false
	for line := range bytes.Lines(file) {
		logged, ok := decodeLogged(line)
		isDamaged = isDamaged || (!ok && line[len(line)-1] == '\n')
		for _, e := range logged.Entries {
			e.AgeMs += uint64(max(time.Now().UnixMilli()-int64(logged.AtMs), 0))
			entries = append(entries, e)
		}
	}
	return slices.DeleteFunc(entries, func(e sentEntry) bool { return isDamaged && len(e.Transaction) > 0 }), err
}

// write does nothing for a nil log.
func (l *keptLog) write(entries []*keptEntry) error {
	if l == nil || len(entries) == 0 {
		return nil
	}
	logged, kiB := loggedEntries{AtMs: uint64(time.Now().UnixMilli())}, 0
	for _, e := range entries {
		logged.Entries, kiB = append(logged.Entries, e.sent()), kiB+max(e.kiB(), 1)
	}
	line := logged.encode()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kiB += kiB
	err := l.open()
	if err == nil {
		_, err = l.file.Write(line)
	}
	if err == nil && slices.ContainsFunc(entries, (*keptEntry).isDrop) {
		err = l.sync(l.file)
	}
	if err != nil {
		l.lacks = true
		return errors.Join(fmt.Errorf("saving what the signer keeps: %w", err), l.closeFile())
	}
	return nil
}

func (l *keptLog) open() (err error) {
	if l.closed {
		return os.ErrClosed
	} else if l.file == nil {
		l.file, err = os.CreateTemp(l.dir, keptPrefix)
	}
	return err
}

func (l *keptLog) sync(file *os.File) error {
	return errors.Join(file.Sync(), durable.SyncDir(vfs.Default, l.dir))
}

func (l *keptLog) closeFile() (err error) {
	if l.file != nil {
		err, l.file = l.file.Close(), nil
	}
	return err
}

// compact begins a new file with what is kept, once the others have much more, and then deletes those. Writes go on meanwhile.
func (l *keptLog) compact(k *kept) error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	if !l.lacks && l.kiB <= 2*k.loggedKiB()+logSlackKiB {
		l.mu.Unlock()
		return nil
	}
	old, err := l.files()
	err = errors.Join(err, l.closeFile(), l.open())
	file := l.file
	l.kiB, l.lacks = 0, err != nil
	l.mu.Unlock()
	for some := range slices.Chunk(k.entries(), maxBatchCount) {
		if err == nil {
			err = l.write(some)
		}
	}
	if err == nil {
		err = l.sync(file) // which is closed if any write has failed
	}
	for _, path := range old {
		if err == nil {
			err = os.Remove(path)
		}
	}
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.lacks = true
	}
	return err
}

// Close ends all writing, also that of a look which is still under way.
func (l *keptLog) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	return l.closeFile()
}

// keepIn makes the Requeue's own record the only source of transactions, and saves that in a directory. So nothing that the
// client puts into its pool by itself can reach a block. A signer that has run without such a record adopts the pool once.
func (q *Requeue) keepIn(dir string, hasRun bool) (io.Closer, error) {
	log := &keptLog{dir: dir}
	saved, exists, err := log.read()
	if err != nil {
		return nil, err
	}
	for _, sent := range saved {
		if e, err := sent.received(); err == nil { // a later release may know more types
			q.kept.add(e, found)
		}
	}
	q.log = log
	q.pool.adopted.Store(exists || !hasRun)
	return log, nil
}

// keep adds entries, and saves those that are news. Only a drop must be saved, since a hash rests on what a majority has in memory.
func (q *Requeue) keep(from origin, entries ...*keptEntry) error {
	var news []*keptEntry
	for _, e := range entries {
		if q.kept.add(e, from) || (e.isDrop() && from != found) { // as its first write may have failed
			news = append(news, e)
		}
	}
	if err := q.log.write(news); err != nil && slices.ContainsFunc(news, (*keptEntry).isDrop) {
		return err
	}
	return nil
}
