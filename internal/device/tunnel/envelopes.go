package tunnel

import (
	"cmp"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/filter"
)

// receiveEnvelope runs on the Mux's reader, so it only queues.
func (t *Tunnel) receiveEnvelope(from wire.Key, body []byte) {
	if refusal := t.dispatch(from, body); refusal != "" {
		t.counts.drop(refusal, 1)
	}
}

func (t *Tunnel) dispatch(from wire.Key, body []byte) wire.Refusal {
	if len(body) > envelope.MaxBytes {
		return wire.ErrOversized
	}
	m, err := envelope.Decode(body)
	if err != nil {
		return cmp.Or(t.filter.Refuses(from), wire.ErrMalformed)
	}
	switch m := m.(type) {
	case envelope.Proof: // it needs no lease, so that a lapse does not take the LAN away
		if t.host != nil {
			t.host.Heard(from, m.Answer)
		}
		t.seat.Proof(from, m.Answer)
	case envelope.EchoRequest:
		t.answerEcho(from, m)
	case envelope.EchoReply:
		t.observeEcho(from, m)
	case envelope.Missed:
		return t.takeRequest(from, m)
	case envelope.LeadQuery, envelope.LeadReply, envelope.Inquiry, envelope.Reply, envelope.TrialRequest, envelope.TrialReply:
		return t.dispatchWithoutLease(from, m)
	default:
		return t.sessions.Receive(from, m)
	}
	return ""
}

// dispatchWithoutLease lets a pair move the lead away from a member that has lapsed, and lets that member say why a flow fails.
func (t *Tunnel) dispatchWithoutLease(from wire.Key, m envelope.Message) wire.Refusal {
	if refusal := t.filter.Refuses(from); filter.Final(refusal) {
		return refusal
	}
	switch m := m.(type) {
	case envelope.LeadQuery:
		t.seat.Query(from, m)
	case envelope.LeadReply:
		t.seat.Reply(from, m)
		t.finder.Reply(from, m)
	case envelope.Inquiry:
		return t.prober.Inquiry(from, m)
	case envelope.Reply:
		t.prober.Reply(from, m)
	case envelope.TrialRequest:
		return t.prober.TrialRequest(from, m)
	case envelope.TrialReply:
		t.prober.TrialReply(from, m)
	}
	return ""
}
