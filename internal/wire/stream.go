package wire

import (
	"fmt"
	"io"
)

// A Stream gives a Reader input that is still arriving.
type Stream struct {
	from   io.Reader
	unread []byte
}

// NewStream reads from a source, a little ahead.
func NewStream(from io.Reader) *Stream { return &Stream{from: from} }

// Next returns what read reads, which the caller may keep. It runs read again,
// with more of the input, for as long as that fails.
func (s *Stream) Next(read func(*Reader)) ([]byte, error) {
	const ahead = 256 << 10
	for {
		r := NewReader(s.unread)
		if read(r); !r.failed {
			taken := r.Since(s.unread)
			s.unread = r.rest
			return taken, nil
		}
		more := make([]byte, 2*len(s.unread)+ahead)
		held := copy(more, s.unread)
		n, err := io.ReadFull(s.from, more[held:])
		if n == 0 && err == io.EOF { //nolint:errorlint // a reader never wraps it
			return nil, fmt.Errorf("%w: it ends, or is not the canonical form of what belongs here", ErrMalformed)
		} else if n == 0 {
			return nil, err
		}
		s.unread = more[:held+n]
	}
}
