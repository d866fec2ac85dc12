package wire

import (
	"errors"
	"fmt"
	"io"
)

// MaxStreamed bounds one value that is read from a Stream.
const MaxStreamed = 32 << 20

// A Stream gives a Reader input that is still arriving.
type Stream struct {
	from   io.Reader
	unread []byte
}

// NewStream reads from a source, a little ahead.
func NewStream(from io.Reader) *Stream { return &Stream{from: from} }

// Next returns what read reads, which the caller may keep. It runs read again,
// with more of the input, for as long as that runs out.
func (s *Stream) Next(read func(*Reader)) ([]byte, error) {
	const ahead = 256 << 10
	for {
		r := NewReader(s.unread)
		if read(r); !r.failed {
			taken := r.Since(s.unread)
			s.unread = r.rest
			return taken, nil
		}
		if !r.short {
			return nil, r.Close()
		} else if len(s.unread) >= MaxStreamed {
			return nil, fmt.Errorf("%w: it holds an object of over %d MiB", ErrOversized, MaxStreamed>>20)
		}
		more := make([]byte, min(2*len(s.unread)+ahead, MaxStreamed))
		held := copy(more, s.unread)
		n, err := io.ReadFull(s.from, more[held:])
		if n == 0 && err == io.EOF { //nolint:errorlint // a reader never wraps it
			return nil, fmt.Errorf("%w: it ends inside an object", ErrMalformed)
		} else if n == 0 || errors.Is(err, ErrMalformed) {
			return nil, err
		}
		s.unread = more[:held+n]
	}
}

// End checks that nothing follows what has been read.
func (s *Stream) End() error {
	more, err := io.ReadAll(io.LimitReader(s.from, 1))
	if err != nil {
		return err
	}
	return NewReader(append(more, s.unread...)).Close()
}
