package secret

import (
	"cmp"
	"crypto/ecdh"
	"io"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/reply"
	"qmesh/internal/base/wire"
)

const (
	// maxHeld is how many secrets a device keeps, for peers that are behind.
	maxHeld = 8
	// maxEarly is how many it keeps that arrived ahead of their entries.
	maxEarly = 64
	// patience is how long a new secret has to come unasked. The one before serves meanwhile.
	patience = 4 * time.Second
	// askLimit is the longest wait between requests, for a secret that nobody may have.
	askLimit = time.Hour
	// overdue is how long a secret may be missing before status mentions it.
	overdue = 30 * time.Second

	storedVersion = 1
)

// A Message is what one Ring sends another, over an encrypted and authenticated path.
type Message struct {
	// Want asks for the newest secret, if its epoch is this or later.
	Want uint64  `cbor:"1,keyasint,omitempty"`
	Give *Secret `cbor:"2,keyasint,omitempty"`
	// ReplyTo comes with a Want that goes by no link, and Sealed is then the answer, in place of Give. Only a link has forward secrecy of its own.
	ReplyTo *reply.Key `cbor:"3,keyasint,omitempty"`
	Sealed  []byte     `cbor:"4,keyasint,omitempty"`
}

// A Held is a secret that matched a commitment in the accepted log.
type Held struct {
	_      struct{} `cbor:",toarray"`
	Epoch  uint64
	Secret Secret
}

type stored struct {
	Version int    `cbor:"1,keyasint"`
	Held    []Held `cbor:"2,keyasint"`
}

// A Host carries out a Ring's effects. Its methods must not call back.
type Host interface {
	// Member reports whether key is in the accepted log and not barred.
	Member(key wire.Key) bool
	// Links returns the peers to which there is a standing link.
	Links() []wire.Key
	// Onward returns those of Links that may not have had a secret which came from a peer.
	Onward(from wire.Key) []wire.Key
	// Exposed reports whether a message to a peer would go by no link, in a log whose devices all read ReplyTo.
	Exposed(to wire.Key) bool
	// Send uses a link if there is one.
	Send(to wire.Key, m Message)
	// Save stores the record that Config.Stored brings back, when Held has changed.
	Save(record []byte)
}

// Config is what a Ring is made from.
type Config struct {
	Scope    wire.Scope
	Self     wire.Key
	Exchange *ecdh.PrivateKey
	Host     Host
	Rand     io.Reader
	// Stored is the last record saved, or nil.
	Stored []byte
}

// A Ring is one device's secrets, and its part in passing them on.
//
// A device takes a secret only once it has accepted the removal that commits to
// it, and gives it only to keys that are members then. So whoever could give a
// secret to the removed device already knows not to.
type Ring struct {
	cfg       Config
	rotations []Rotation
	held      []Held // newest first
	early     map[wire.Key]Secret
	// opener serves until the next secret is taken.
	opener *reply.Opener

	lacking time.Duration // since when the newest has been missing
	retry   pace.Retry
	nudged  time.Duration
}

// Open resumes from the stored record. Call Update next.
func Open(cfg Config) (*Ring, error) {
	r := &Ring{cfg: cfg, early: map[wire.Key]Secret{}, nudged: -pace.First}
	if cfg.Stored == nil {
		return r, nil
	}
	s, err := wire.DecodeStored[stored]("group secrets", cfg.Stored, storedVersion)
	if err != nil {
		return nil, err
	}
	r.held = s.Held
	return r, nil
}

// Held returns the secrets, newest first. The caller must not change them.
func (r *Ring) Held() []Held { return r.held }

// epoch returns that of the newest secret held, or 0.
func (r *Ring) epoch() uint64 {
	if len(r.held) == 0 {
		return 0
	}
	return r.held[0].Epoch
}

// latest returns the log's newest rotation, or the zero one.
func (r *Ring) latest() Rotation {
	if len(r.rotations) == 0 {
		return Rotation{}
	}
	return r.rotations[len(r.rotations)-1]
}

// Update takes in the accepted log's recent rotations, oldest first.
func (r *Ring) Update(now time.Duration, rotations []Rotation) {
	before := r.latest().Epoch
	if r.rotations = rotations; r.latest().Epoch == before {
		return
	}
	r.lacking = now
	r.retry.Reset()
	for _, rotation := range slices.Backward(rotations) {
		if rotation.Epoch <= r.epoch() {
			break
		}
		if s, err := rotation.Envelope.Open(r.cfg.Scope, r.cfg.Self, r.cfg.Exchange); err == nil {
			r.take(r.cfg.Self, s)
		}
	}
	for _, from := range slices.SortedFunc(maps.Keys(r.early), wire.Key.Compare) {
		if r.take(from, r.early[from]) {
			delete(r.early, from)
		}
	}
}

// take keeps s if the log commits to it, and passes it on if it is the newest.
func (r *Ring) take(from wire.Key, s Secret) bool {
	commitment := s.Commitment()
	var epoch uint64
	for _, rotation := range r.rotations {
		if rotation.Envelope.Commitment == commitment {
			epoch = rotation.Epoch
		}
	}
	if epoch == 0 || slices.ContainsFunc(r.held, func(h Held) bool { return h.Epoch == epoch }) {
		return epoch != 0
	}
	held := append(slices.Clone(r.held), Held{Epoch: epoch, Secret: s})
	lists.Sort(held, func(a, b Held) int { return cmp.Compare(b.Epoch, a.Epoch) })
	r.held, r.opener = held[:min(len(held), maxHeld)], nil
	r.cfg.Host.Save(wire.Encode(stored{Version: storedVersion, Held: r.held}))
	for _, peer := range r.cfg.Host.Onward(from) {
		if peer != from && epoch == r.epoch() {
			r.Give(peer)
		}
	}
	return true
}

// Give sends the newest secret to a member.
func (r *Ring) Give(to wire.Key) { r.give(to, nil) }

// give is the only place where a secret leaves.
func (r *Ring) give(to wire.Key, replyTo *reply.Key) {
	switch allowed := len(r.held) > 0 && r.cfg.Host.Member(to); {
	case allowed && replyTo != nil:
		if sealed, err := replyTo.Seal(r.held[0].Secret[:], r.cfg.Rand); err == nil { // or else it is asked for again
			r.cfg.Host.Send(to, Message{Sealed: sealed})
		}
	case allowed && !r.cfg.Host.Exposed(to):
		r.cfg.Host.Send(to, Message{Give: &r.held[0].Secret})
	}
}

// Receive handles a message from a peer.
func (r *Ring) Receive(from wire.Key, m Message) {
	if m.Want != 0 && m.Want <= r.epoch() {
		r.give(from, m.ReplyTo)
	}
	if m.Sealed != nil && r.opener != nil {
		if s, ok := r.opener.Open(m.Sealed); ok && len(s) == len(Secret{}) {
			m.Give = (*Secret)(s)
		}
	}
	if m.Give != nil && !r.take(from, *m.Give) {
		if len(r.early) == maxEarly {
			clear(r.early) // whatever is needed will be asked for
		}
		r.early[from] = *m.Give
	}
}

func (r *Ring) lacks() bool { return r.epoch() < r.latest().Epoch }

func (r *Ring) ask(peer wire.Key) {
	m := Message{Want: r.epoch() + 1}
	if r.cfg.Host.Exposed(peer) {
		if r.opener == nil {
			r.opener, _ = reply.NewOpener(r.cfg.Rand) // with none, it asks later
		}
		if r.opener == nil {
			return
		}
		m.ReplyTo = r.opener.Key()
	}
	r.cfg.Host.Send(peer, m)
}

// LinkUp asks a new neighbour for a secret that is missing.
func (r *Ring) LinkUp(peer wire.Key) {
	if r.lacks() {
		r.ask(peer)
	}
}

// Ahead asks a peer that has shown a newer secret for it, and reports whether
// this device should also fetch that peer's log.
func (r *Ring) Ahead(now time.Duration, peer wire.Key) bool {
	if now-r.nudged < pace.First {
		return false
	}
	r.nudged = now
	r.ask(peer)
	return !r.lacks()
}

// Step asks for a secret that has not come by itself, and returns when it will next.
func (r *Ring) Step(now time.Duration) time.Duration {
	if !r.lacks() {
		return pace.Never
	}
	if now < r.lacking+patience {
		return r.lacking + patience
	}
	if r.retry.Try(now, askLimit) {
		peers := slices.Clone(r.cfg.Host.Links())
		if r.retry.Tries() > 2 {
			peers = append(peers, r.retry.Some(r.latest().Envelope.openers(), 1)...)
		}
		for _, peer := range peers {
			if peer != r.cfg.Self {
				r.ask(peer)
			}
		}
	}
	return r.retry.Next(askLimit)
}

// Warning says, if it is so, why the admins should rotate again.
func (r *Ring) Warning(now time.Duration, removed func(wire.Key) bool) (string, bool) {
	const remedy = "ask the admins to run 'qmesh rotate'"
	switch {
	case slices.ContainsFunc(r.latest().Envelope.openers(), removed):
		return "the newest group secret was encrypted to a voucher that has been removed: " + remedy, true
	case r.lacks() && now-r.lacking > overdue:
		return "the newest group secret has not reached this device, so the one before stays in use: if other devices say so too, " + remedy, true
	}
	return "", false
}
