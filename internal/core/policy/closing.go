package policy

import "encoding/binary"

// A stack in the daemon dies with it, and cannot send its last segments again. So its end of a connection counts
// as closed only once its FIN is acknowledged. Until then the next gate owes the other end a reset.

// A lingering connection waits for that.
type lingering struct {
	flow *flow
	key  tuple
	// own is the index of the stack's end.
	own int
}

// linger comes before a flow takes account of a segment, and keeps the stack's FIN from counting yet.
func (p *Pass) linger(f *flow, h *header, reply bool) {
	l, fromStack := lingering{flow: f, key: h.tuple}, h.via[0] == nil
	if reply {
		l.key = h.reverse()
	}
	if reply == fromStack {
		l.own = 1
	}
	if fromStack && h.role == closing {
		h.role, f.lingers = ordinary, !f.closed[l.own]
	}
	if f.lingers {
		p.lingering = l
	}
}

// followFIN takes a lingering connection's segment, once its sender's acknowledgement is on record.
func (p *Pass) followFIN(segment []byte) {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	f, own := p.lingering.flow, p.lingering.own
	if p.sender == &f.ends[own] && segment[13]&flagFIN != 0 {
		size := len(segment) - int(segment[12]>>4)*4
		f.afterFIN = heard | uint64(binary.BigEndian.Uint32(segment[4:])+uint32(size)+1)
	}
	if acknowledged := f.afterFIN != 0 && f.ends[1-own].expects.Load() == f.afterFIN; !acknowledged || !f.lingers {
		return
	}
	if f.lingers, f.closed[own] = false, true; f.closed == both {
		if f.expires = p.now.Boot + otherIdle; f.certain {
			p.gate.table.diary.note(f.opening(p.lingering.key, p.now.Boot))
		}
	}
}
