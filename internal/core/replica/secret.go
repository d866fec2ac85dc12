package replica

import (
	"fmt"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/view"
)

const secretKey = "secret/held"

// secretHost is a secret.Host.
type secretHost struct {
	r     *Replica
	epoch uint64 // the newest announced
}

func (h *secretHost) Member(key wire.Key) bool { return h.r.v.member(key) }
func (h *secretHost) Links() []wire.Key        { return h.r.members() }

// Onward leaves a site to its gateway, unless the secret had to come by another way. If
// the gateway is at work, that way was only quicker.
func (h *secretHost) Onward(from wire.Key) (peers []wire.Key) {
	usual := h.r.fromGateway(from) || h.r.fromGateway(h.r.feed) && h.r.now.Boot < h.r.fedAt+busyFeed
	for _, l := range h.r.links {
		if len(h.r.batch.Seals) > 0 && h.r.batches(l) {
			h.r.secretHeld = true
		} else if l.member && (!usual || l.followed) {
			peers = append(peers, l.peer)
		}
	}
	return slices.DeleteFunc(peers, func(peer wire.Key) bool { return h.r.echoes(from, peer) })
}

func (h *secretHost) Exposed(to wire.Key) bool {
	return h.r.link(to) == nil && h.r.ledger.Roster().Format() >= roster.ReplyKeyFormat
}

func (h *secretHost) Send(to wire.Key, m secret.Message) {
	if body := (VoucherMessage{Secret: &m}).Frame(); h.r.link(to) != nil {
		h.r.send(to, body)
	} else {
		h.r.sendDirect(to, body)
	}
}

func (h *secretHost) Save(record []byte) {
	h.r.putAtLeisure(secretKey, record)                              // a lost secret is fetched again
	if len(h.r.v.seats) == 0 && h.r.stats.Durable < h.r.position() { // its entry is waiting for it
		h.r.haste = max(h.r.haste, soon)
	}
	h.r.republish()
	if newest := h.r.v.ring.Held()[0].Epoch; newest > h.epoch {
		h.epoch = newest
		h.r.emit(view.Event{Kind: view.Rotated, Position: h.r.position(), Detail: fmt.Sprintf("group secret %d", newest)})
	}
}

func (v *vouching) openRing() (*secret.Ring, error) {
	r := v.r
	stored, err := r.Get(secretKey)
	if err != nil {
		return nil, fmt.Errorf("reading the group secrets: %w", err)
	}
	return secret.Open(secret.Config{Scope: r.cfg.Scope, Self: r.self, Exchange: r.cfg.Exchange, Rand: r.cfg.Rand, Host: &secretHost{r: r}, Stored: stored})
}

// WantSecret fetches the group secret from a member that has shown a newer one,
// and the entry that commits to it if that is missing too.
func (r *Replica) WantSecret(now clock.Time, peer wire.Key) {
	r.begin(now)
	defer r.finish()
	if r.v.keeper != nil && r.v.member(peer) && r.v.ring.Ahead(now.Boot, peer) {
		r.pull(peer)
	}
}
