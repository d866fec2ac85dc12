package liar

import (
	"sync"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
)

// Open returns the voucher's message in body, or an empty one.
func Open(body []byte) (m replica.VoucherMessage) {
	if kind, payload, err := replica.Unframe(body); err == nil && kind == replica.KindVoucher {
		m, _ = wire.Decode[replica.VoucherMessage](payload)
	}
	return m
}

func frame(m lease.Message) []byte { return replica.VoucherMessage{Lease: &m}.Frame() }

// Stall returns a word to wait if body asks for a lease, and otherwise nil.
func Stall(body []byte) []byte {
	if m := Open(body).Lease; m != nil && m.Request != nil {
		return frame(lease.Message{Wait: &m.Request.Nonce})
	}
	return nil
}

// A Tape keeps the last grant of each voucher that was passed to each device.
// It is safe for concurrent use.
type Tape struct {
	mu     sync.Mutex
	grants map[wire.Key]map[wire.Key]lease.Reply
}

// Record keeps body if it is a grant.
func (t *Tape) Record(to wire.Key, body []byte) {
	m := Open(body).Lease
	if m == nil || m.Reply == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.grants == nil {
		t.grants = map[wire.Key]map[wire.Key]lease.Reply{}
	}
	if t.grants[to] == nil {
		t.grants[to] = map[wire.Key]lease.Reply{}
	}
	t.grants[to][m.Reply.Grant.Voucher] = *m.Reply
}

// Replay answers a request for a lease with each old grant twice: as it was,
// and relabelled with the new nonce.
func (t *Tape) Replay(from wire.Key, body []byte) (replies [][]byte) {
	m := Open(body).Lease
	if m == nil || m.Request == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, old := range t.grants[from] {
		replies = append(replies, frame(lease.Message{Reply: &old}))
		old.Nonce = m.Request.Nonce
		replies = append(replies, frame(lease.Message{Reply: &old}))
	}
	return replies
}
