package replica

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// An answer holds at least one whole object, so it can be larger than a message: a long entry
// beside a large part of the roster, or a part that racing changes have taken past its limit.
// It then goes in slices. Each starts with a byte that is 0 in the last, and 1 in the others.
const (
	sliceSize = 1 << 20
	// maxAnswer is what a link will queue.
	maxAnswer = 15 << 20
)

func (r *Replica) sendAnswer(to wire.Key, body []byte) {
	switch {
	case len(body) <= MaxMessage:
		r.send(to, body)
	case len(body) > maxAnswer:
		r.problem(fmt.Errorf("%w: no device can catch up from this one, as one piece of the log takes over %d MiB; remove some rules, or carry 'qmesh export'", wire.ErrOversized, maxAnswer>>20))
	default:
		payload := body[len(Frame(KindAnswer, nil)):]
		for ; len(payload) > sliceSize; payload = payload[sliceSize:] {
			r.send(to, Frame(KindSlice, slices.Concat([]byte{1}, payload[:sliceSize])))
		}
		r.send(to, Frame(KindSlice, slices.Concat([]byte{0}, payload)))
	}
}

// receiveSlice keeps slices only while a pull is open on their link.
func (r *Replica) receiveSlice(from wire.Key, payload []byte) error {
	l := r.link(from)
	if l == nil || !l.asked || len(payload) == 0 {
		return fmt.Errorf("%w: a slice of an answer that was not asked for", wire.ErrMalformed)
	}
	whole := append(l.sliced, payload[1:]...)
	if l.sliced = nil; len(whole) > maxAnswer {
		return fmt.Errorf("%w: an answer holds at most %d bytes", wire.ErrOversized, maxAnswer)
	}
	if payload[0] == 0 {
		return decodeFor(r.receiveAnswer, from, whole)
	}
	l.sliced = whole
	return nil
}
