package tunnel

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

const (
	noteVersion  = 1
	maxNoteBytes = 1024
	maxEpochs    = 32
)

type noteKind uint8

const (
	// An initiation holds WireGuard's, its stamp and the epochs that the sender has.
	initiation noteKind = iota + 1
	// A response holds WireGuard's, the initiation's stamp and the epoch chosen, if any.
	response
	// A challenge answers an initiation whose stamp went backwards, with a nonce to echo.
	challenge
	// A check names a session that the sender has heard nothing on lately, or none.
	// A receiver that lacks it starts a handshake.
	check
	// A proof holds a gateway's answer to a question that it heard on its subnet.
	proof
	// An inquiry asks what the receiver knows against a flow, and a finding with the same nonce says.
	inquiry
	finding
	// A declined note says that the sender has lapsed, and so refuses the SYN that it holds, or any session.
	declined
)

// A note is what two daemons tell each other on packet.Handshakes. It wraps each
// WireGuard handshake message. WireGuard mixes the preshared key in only at the
// response, so the pair agrees on a secret in the handshake's own round trip.
type note struct {
	Version uint8    `cbor:"1,keyasint"`
	Kind    noteKind `cbor:"2,keyasint"`
	Packet  []byte   `cbor:"3,keyasint,omitempty"`
	// Stamp is the initiator's wall clock in nanoseconds, as inside the initiation.
	Stamp  int64    `cbor:"4,keyasint,omitempty"`
	Epochs []uint64 `cbor:"5,keyasint,omitempty"`
	// Newest is the sender's newest epoch. In an inquiry it is the last field of a finding that the sender reads.
	Newest uint64   `cbor:"6,keyasint,omitempty"`
	Nonce  [16]byte `cbor:"7,keyasint,omitzero"`
	Index  uint32   `cbor:"8,keyasint,omitempty"`
	// Reopened is how long ago the sender's lapse ended, if it has just had one.
	Reopened time.Duration `cbor:"9,keyasint,omitempty"`
	// Life changes whenever the sender has forgotten its sessions with the receiver.
	Life uint64 `cbor:"10,keyasint,omitempty"`
	// Sent is the initiator's uptime when it sent this copy of an initiation. The response echoes it.
	Sent time.Duration `cbor:"11,keyasint,omitempty"`

	Flow    Flow    `cbor:"12,keyasint,omitzero"`
	Finding Finding `cbor:"13,keyasint,omitzero"`
}

// A receivedNote is a note as it arrived: from a known sender, but perhaps replayed.
type receivedNote struct {
	from wire.Key
	note
}

func decodeNote(body []byte) (note, error) {
	n, err := wire.Decode[note](body)
	if err != nil {
		return n, err
	}
	if n.Version != noteVersion {
		return n, fmt.Errorf("%w: tunnel note version %d", wire.ErrNeedsUpgrade, n.Version)
	}
	var ok bool
	switch n.Kind {
	case initiation:
		ok = wg.KindOf(n.Packet) == wg.Initiation && len(n.Epochs) <= maxEpochs
	case response:
		ok = wg.KindOf(n.Packet) == wg.Response && len(n.Epochs) <= 1
	case challenge, check, proof, inquiry, finding, declined:
		ok = true
	}
	if !ok {
		return n, fmt.Errorf("%w: tunnel note of kind %d", wire.ErrMalformed, n.Kind)
	}
	return n, nil
}

// post is for use inside act.
func (t *Tunnel) post(to *peer, n note) {
	if t.refuses(to.key) == "" {
		n.Version, n.Life, n.Reopened = noteVersion, to.life, t.reopened(to.key)
		to.outbox = append(to.outbox, func() { t.cfg.Mux.Send(to.key, packet.Handshakes, wire.Encode(n)) })
	}
}

// receiveNote runs on the Mux's reader, so it only queues.
func (t *Tunnel) receiveNote(from wire.Key, body []byte) {
	if refusal := t.queueNote(from, body); refusal != "" {
		t.counts.drop(refusal, 1)
	}
}

func (t *Tunnel) queueNote(from wire.Key, body []byte) wire.Refusal {
	if len(body) > maxNoteBytes {
		return wire.ErrOversized
	}
	n, err := decodeNote(body)
	if err == nil && n.Kind == proof { // it needs no lease, so that a lapse does not take the LAN away
		if t.host != nil {
			t.host.Heard(from, n.Nonce)
		}
		return ""
	}
	refusal := t.refuses(from)
	if err == nil && (n.Kind == inquiry || n.Kind == finding) && !final(refusal) {
		return t.readInquiry(from, n)
	}
	if refusal == policy.ErrLapsed && (n.Kind == initiation || n.Kind == check) {
		t.decline(t.cfg.View(), from, nil)
	}
	if refusal != "" {
		return refusal
	}
	if err != nil {
		return wire.ErrMalformed
	}
	queue := t.replies
	switch n.Kind {
	case initiation:
		queue = t.initiations
	case check, declined:
		queue = t.checks
	}
	select {
	case queue <- &receivedNote{from, n}:
		return ""
	default:
		return ErrQueueFull
	}
}

// read takes a note from its queue.
func (t *Tunnel) read(l *receivedNote) {
	n, v := l.note, t.cfg.View()
	m, ok := v.Member(l.from)
	if !ok || m.Phone() {
		t.counts.drop(wire.ErrMalformed, 1)
		return
	}
	if n.Newest > newest(v.Secrets) && t.cfg.WantSecret != nil {
		t.cfg.WantSecret(l.from)
	}
	switch n.Kind {
	case initiation:
		p := t.ensure(m)
		t.act(p, func(now time.Duration) { t.answer(p, v, n, now) })
	case check:
		t.checked(m, n)
	case declined:
		t.readDeclined(l)
	default:
		if p := t.peers.find(m.Key); p != nil {
			t.act(p, func(now time.Duration) { t.replied(p, v, n, now) })
		}
	}
}

func epochs(secrets []view.Secret) (list []uint64) {
	for _, s := range secrets[:min(len(secrets), maxEpochs)] {
		list = append(list, s.Epoch)
	}
	return list
}

func newest(secrets []view.Secret) uint64 {
	if len(secrets) == 0 {
		return 0
	}
	return secrets[0].Epoch
}

// shared returns the newest of secrets that is also in epochs, as a list of one or none.
func shared(secrets []view.Secret, epochs []uint64) []view.Secret {
	i := slices.IndexFunc(secrets, func(s view.Secret) bool { return slices.Contains(epochs, s.Epoch) })
	if i < 0 {
		return nil
	}
	return secrets[i : i+1]
}

// presharedKey derives a pair's key from what shared returned. A pair with no
// secret in common uses none, as plain WireGuard does: exclusion never depends on it.
func presharedKey(secret []view.Secret, a, b wire.Key) (psk [32]byte) {
	if len(secret) == 0 {
		return psk
	}
	if a.Compare(b) > 0 {
		a, b = b, a
	}
	key, err := hkdf.Key(sha256.New, secret[0].Key[:], slices.Concat(a[:], b[:]), "qmesh/psk/1", len(psk))
	if err != nil {
		panic(err) // only for a length that SHA-256 cannot give
	}
	return [32]byte(key)
}
