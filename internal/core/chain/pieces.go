package chain

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"qmesh/internal/base/wire"
)

// Limits on the memory that reading a file takes, whatever its size.
const (
	// wholeSize is the largest file that is read in one piece.
	wholeSize = 4 << 20
	// pieceSize is roughly how much of a larger one goes into each.
	pieceSize = 1 << 20
)

// The keys of the fields that are not simply split.
const (
	logField               = 1
	checkpointField        = 2
	stepsField, partsField = 1, 7 // of a Checkpoint
)

// ReadPieces hands take an exported file as a run of bundles, in the order of its fields, and stops at
// the first that is not sound. A small file is one piece. In a large one each list is cut into runs,
// and the checkpoint is repeated with each run of its parts. Some pieces need another
// order than the file's: a ledger takes old entries newest first, and must hear withdrawals, which Locks may hide, before votes.
func ReadPieces(file io.Reader, take func(b Bundle, whole bool) error) error {
	start, err := io.ReadAll(io.LimitReader(file, int64(bundlePrefix)))
	if err != nil {
		return err
	}
	size, err := bundleSize(start)
	if err != nil {
		return err
	}
	body, take := &sized{from: file, size: size}, underItsAdmins(take)
	if size > wholeSize {
		s := splitter{in: wire.NewStream(body), take: take}
		return s.split()
	}
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	b, err := wire.Decode[Bundle](data)
	if err != nil {
		return err
	}
	return take(b, true)
}

// underItsAdmins sets Under in the pieces of a file, from its checkpoint, and qualifies each run of its orders as the file is.
func underItsAdmins(take func(Bundle, bool) error) func(Bundle, bool) error {
	var under uint64
	var qualification []Certificate
	return func(b Bundle, whole bool) error {
		if err := b.unwrapSwitch(); err != nil {
			return err
		}
		b, err := b.Unwrapped()
		if err != nil {
			return err
		}
		if own := b.qualification(); len(own) > 0 {
			qualification = own
		} else if len(b.Orders) > 0 {
			b.Locks = slices.Concat(b.Locks, qualification)
		}
		under = max(under, b.Checkpoint.adminsEntry())
		b.Under = under
		return take(b, whole)
	}
}

// sized reads a body that must have the size which its file states.
type sized struct {
	from       io.Reader
	size, read int64
}

func (s *sized) Read(p []byte) (int, error) {
	n, err := s.from.Read(p)
	s.read += int64(n)
	if s.read > s.size || errors.Is(err, io.EOF) && s.read < s.size {
		return n, checkLength(s.read, s.size)
	}
	return n, err
}

type splitter struct {
	in   *wire.Stream
	take func(Bundle, bool) error
	log  wire.Hash
	// past is the last old entry so far.
	past wire.Hash
}

func (s *splitter) split() error {
	err := s.eachField(func(key uint64) error {
		switch key {
		case logField:
			_, err := s.in.Next(func(r *wire.Reader) { r.Bytes(s.log[:]) })
			return err
		case checkpointField:
			return s.checkpoint()
		}
		return s.runs(func(value []byte) error { return s.emit(key, value) })
	})
	if err != nil {
		return err
	}
	return s.in.End()
}

// eachField reads a map with rising keys, and leaves each value to read.
func (s *splitter) eachField(read func(key uint64) error) error {
	var fields int
	var key, least uint64
	_, err := s.in.Next(func(r *wire.Reader) { fields = r.Map() })
	for ; fields > 0 && err == nil; fields, least = fields-1, key+1 {
		if _, err = s.in.Next(func(r *wire.Reader) { key = r.Uint(); r.Require(key >= least) }); err == nil {
			err = read(key)
		}
	}
	return err
}

// runs reads one value, and hands it on as shorter arrays if it is an array.
func (s *splitter) runs(each func(value []byte) error) error {
	var left int
	value, err := s.in.Next(func(r *wire.Reader) {
		if r.AtArray() {
			left = r.Array(0)
		} else {
			r.Item()
		}
	})
	if err != nil {
		return err
	} else if left == 0 {
		return each(value)
	}
	var run []byte
	for count := 1; left > 0; count++ {
		item, err := s.in.Next(func(r *wire.Reader) { r.Item() })
		if err != nil {
			return err
		}
		if run, left = append(run, item...), left-1; left > 0 && len(run) < pieceSize && count < wire.MaxElements/256 {
			continue
		}
		if err := each(slices.Concat(wire.ArrayHead(count), run)); err != nil {
			return err
		}
		run, count = run[:0], 0
	}
	return nil
}

func (s *splitter) checkpoint() error {
	var fields [][]byte
	emit := func(fields [][]byte) error { return s.emit(checkpointField, mapOf(fields...)) }
	size, emitted := 0, false
	err := s.eachField(func(key uint64) error {
		if key >= partsField {
			emitted = true
			return s.runs(func(parts []byte) error { return emit(append(fields, slices.Concat(wire.Encode(key), parts))) })
		}
		value, err := s.in.Next(func(r *wire.Reader) { r.Item() })
		if size += len(value); size > wire.MaxStreamed {
			return fmt.Errorf("%w: a checkpoint of over %d MiB, apart from its membership", wire.ErrOversized, wire.MaxStreamed>>20)
		}
		fields = append(fields, slices.Concat(wire.Encode(key), value))
		return err
	})
	if err != nil || emitted {
		return err
	}
	return emit(fields)
}

func mapOf(fields ...[]byte) []byte {
	return bytes.Join(append([][]byte{wire.MapHead(len(fields))}, fields...), nil)
}

func (s *splitter) emit(key uint64, value []byte) error {
	b, err := wire.Decode[Bundle](mapOf(slices.Concat(wire.Encode(key), value)))
	if err != nil {
		return err
	}
	// Old entries wait to be verified until the last has come, so junk among them is refused here.
	for i := range b.Past {
		e := &b.Past[i].Entry
		if follows := s.past == (wire.Hash{}) || e.Header.Parent == s.past; !follows || hashBody(e.Body) != e.Header.Body {
			return fmt.Errorf("%w: old entry %d is not the log's", wire.ErrForged, e.Header.Position)
		}
		s.past = e.Header.Hash()
	}
	// Votes wait too, for the withdrawals that follow them.
	if len(b.Records) > 0 && !b.Records[0].plausible(wire.Scope{Log: s.log}) {
		return fmt.Errorf("%w: entry %d or a vote on it is not genuine", wire.ErrForged, b.Records[0].Entry.Header.Position)
	}
	b.Log = s.log
	return s.take(b, false)
}

// plausible checks what it takes no ledger to: an entry's body, and that its first vote was signed by the key that it names.
func (r *Record) plausible(scope wire.Scope) bool {
	if hashBody(r.Entry.Body) != r.Entry.Header.Body {
		return false
	}
	if len(r.Votes) == 0 {
		return true
	}
	v := &r.Votes[0]
	return scope.Verify(wire.Claim{Key: v.Admin, Message: voteMessage(scope, r.Entry.Header.Hash(), v.Denied, v.Heard), Sig: v.Sig})
}
