package statefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

// patience is how a download that has begun deals with a bad connection.
var patience = struct {
	stall time.Duration // with no byte, after which it connects again
	pause time.Duration // before the first retry, and then twice as long each time
	tries int           // in a row that bring nothing
	index time.Duration // after which the rest of the index is done without, since a node's start waits for it
}{30 * time.Second, 250 * time.Millisecond, 9, 10 * time.Second}

// IsURL tells a URL from a path.
func IsURL(location string) bool {
	return strings.HasPrefix(location, "http://") || strings.HasPrefix(location, "https://")
}

// stream is the bytes of a file, a pipe or a download, from an offset on.
type stream struct {
	source
	offset int64
	size   int64 // -1 if it can only be read in order
}

type source interface {
	// readAt is like Read. Offsets follow each other unless the stream has a size.
	readAt(b []byte, offset int64) (int, error)
	close()
}

func openStream(ctx context.Context, location string, client *http.Client) (*stream, error) {
	if IsURL(location) {
		d := &download{ctx: ctx, client: cmp.Or(client, http.DefaultClient), url: location}
		var err error
		d.size, err = d.connect(0)
		return &stream{source: d, size: d.size}, err
	}
	f, err := os.Open(location)
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return nil, failure.Err
	}
	local := &localFile{File: f, stop: context.AfterFunc(ctx, func() { _ = f.Close() })}
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		local.regular = true
		return &stream{source: local, size: info.Size()}, nil
	}
	return &stream{source: local, size: -1}, nil
}

func (s *stream) canSeek() bool { return s.size >= 0 }

// isPipe reports that not even its start can be read again.
func (s *stream) isPipe() bool {
	local, ok := s.source.(*localFile)
	return ok && !local.regular
}

func (s *stream) seek(offset int64) { s.offset = offset }

func (s *stream) Read(b []byte) (int, error) {
	if s.canSeek() && s.offset >= s.size {
		return 0, io.EOF
	}
	n, err := s.readAt(b, s.offset)
	s.offset += int64(n)
	return n, err
}

type localFile struct {
	*os.File
	regular bool
	stop    func() bool
}

func (f *localFile) readAt(b []byte, offset int64) (int, error) {
	if f.regular {
		return f.ReadAt(b, offset)
	}
	return f.Read(b)
}

func (f *localFile) close() {
	f.stop()
	_ = f.Close() // it was only read
}

// download carries on where it was after a broken connection.
type download struct {
	ctx    context.Context
	client *http.Client
	url    string
	size   int64 // -1 if the server has not told it

	body   io.ReadCloser // nil between connections
	offset int64         // of the body's next byte
	cancel context.CancelFunc
}

var (
	errStalled = errors.New("the server sends nothing")
	errHungUp  = errors.New("the server has closed the connection early")
)

// watch runs something that waits for the server, and breaks the connection if it waits too long.
func (d *download) watch(wait func() error) error {
	timer := time.AfterFunc(patience.stall, d.cancel)
	err := wait()
	if !timer.Stop() {
		return errStalled
	}
	return err
}

// connect asks for the bytes from an offset on. It returns the file's size, or -1 if the server sends only whole files, or does not tell.
func (d *download) connect(offset int64) (size int64, err error) {
	ctx, cancel := context.WithCancel(d.ctx)
	d.cancel = cancel
	var response *http.Response
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.url, nil)
	if err == nil {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		err = d.watch(func() (err error) {
			if response, err = d.client.Do(request); err == nil {
				d.body = response.Body
			}
			return err
		})
	}
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err // without the URL, which may be signed
	}
	switch {
	case err == io.EOF || err == io.ErrUnexpectedEOF:
		err = errHungUp
	case err != nil:
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		d.offset, err = offset, io.EOF
	case response.StatusCode == http.StatusOK:
		d.offset = 0
		return -1, nil
	case response.StatusCode == http.StatusPartialContent:
		size = -1 // it may be given as *
		if n, _ := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/%d", &d.offset, new(int64), &size); n >= 2 && d.offset == offset {
			return size, nil
		}
		err = errors.New("the server answers with another range than was asked for")
	default:
		err = fmt.Errorf("the server answers %s", response.Status)
	}
	d.close()
	return 0, err
}

func (d *download) readAt(b []byte, offset int64) (int, error) {
	if d.offset != offset {
		d.close()
	}
	for try := 0; ; try++ {
		n, err := d.readOnce(b, offset)
		if n == 0 && err == io.EOF { // an answer may end before the file does, so only a second one is believed
			d.close()
			if n, err = d.readOnce(b, offset); err == io.EOF && (offset < d.size || d.offset < offset) {
				err = errHungUp
			}
		}
		if err != nil && err != io.EOF {
			d.close()
		}
		switch {
		case n > 0:
			return n, nil
		case err == nil || err == io.EOF:
			return 0, err
		case try+1 == patience.tries:
			return 0, fmt.Errorf("the download keeps failing at byte %d: %v", offset, err)
		}
		select {
		case <-time.After(patience.pause << try):
		case <-d.ctx.Done():
			return 0, d.ctx.Err()
		}
	}
}

func (d *download) readOnce(b []byte, offset int64) (n int, err error) {
	if d.body == nil {
		_, err = d.connect(offset)
	}
	for err == nil && d.offset < offset { // the server has begun again at the start
		_, err = d.read(make([]byte, min(offset-d.offset, 64<<10)))
	}
	if err != nil {
		return 0, err
	}
	return d.read(b)
}

func (d *download) read(b []byte) (n int, _ error) {
	err := d.watch(func() (err error) {
		n, err = d.body.Read(b)
		return err
	})
	d.offset += int64(n)
	return n, err
}

func (d *download) close() {
	d.cancel()
	if d.body != nil {
		_ = d.body.Close() // it was only read
		d.body = nil
	}
}
