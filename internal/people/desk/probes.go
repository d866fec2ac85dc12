package desk

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/network/route"
	"qmesh/internal/people/words"
)

// A probe asks the network something in the background, while a page wants to know, so that no state waits for it.
type probe[T any] struct {
	mu     sync.Mutex
	value  *T
	began  time.Time // when the question that gave value was put
	asked  time.Time
	asking bool
}

const patience = time.Minute

// latest returns the last answer, or nil if there is none yet, and asks again if that is older than every.
func (p *probe[T]) latest(every time.Duration, ask func(context.Context) (T, error)) *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.asking || time.Since(p.asked) < every {
		return p.value
	}
	if time.Since(p.asked) > 2*patience { // it is from an earlier visit
		p.value = nil
	}
	p.asking = true
	go func() {
		_ = p.ask(context.Background(), ask) // the last answer stands
		p.mu.Lock()
		defer p.mu.Unlock()
		p.asking, p.asked = false, time.Now()
	}()
	return p.value
}

// ask waits for an answer, and keeps it unless a later question has been answered.
func (p *probe[T]) ask(ctx context.Context, ask func(context.Context) (T, error)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	value, err := ask(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil && !began.Before(p.began) {
		p.value, p.began, p.asked = &value, began, time.Now()
	}
	return err
}

type probes struct {
	alone    probe[bool]
	findings probe[map[string]Findings]
	codes    probe[map[string]Findings]

	mu       sync.Mutex
	removals map[wire.Key]*removal
	seals    map[wire.Key]*probe[string] // by the voucher that a card would remove
}

// isolation says how the device is out of touch with the other sites, if it is.
func (d *Desk) isolation(status api.Status, l *chain.Ledger) string {
	const longUnheard = 10 // seconds
	switch silent := d.probes.alone.latest(time.Second, d.silence(status, l)); {
	case silent != nil && *silent:
		return "Your desk is cut off from the other clinics. It may have missed changes, and what you sign waits here until it is back. Tell your IT lead."
	case status.Unheard > longUnheard:
		return "Your desk cannot reach several of the clinics' gateways. It may have missed changes, and what you sign may not reach every clinic. Tell your IT lead."
	}
	return ""
}

// sound finds out afresh whether the device is alone, so that no state shows an answer as given that has not left it.
func (d *Desk) sound(ctx context.Context) error {
	status, err := d.cfg.Device.Status(ctx)
	if err != nil {
		return err
	}
	l, err := d.ledger(ctx)
	if err != nil {
		return err
	}
	return d.probes.alone.ask(ctx, d.silence(status, l))
}

// silence asks the vouchers that the device is linked to, since a dead link takes many seconds to end by itself.
// If those are silent, a few others tell whose fault that is. Its own site's tell nothing, unless no other site has one.
func (d *Desk) silence(status api.Status, l *chain.Ledger) func(context.Context) (bool, error) {
	const asked = 4
	r := l.Roster()
	elsewhere := func(key wire.Key) bool {
		self, isMember := r.Member(status.Key)
		other, ok := r.Member(key)
		return isMember && ok && !self.Shares(other)
	}
	var linked []wire.Key
	here := append([]wire.Key{status.Key}, status.NearbyVouchers...)
	for _, link := range lists.Filter(status.Links, func(link api.Link) bool { return link.Voucher }) {
		linked = append(linked, link.Key)
		if strings.HasPrefix(link.Path, string(route.LAN)) {
			here = append(here, link.Key)
		}
	}
	apart := vouchersApartFrom(l, here)
	far := lists.Filter(apart, elsewhere)
	if len(far) == 0 { // one network may span several sites
		far = apart
	}
	if len(far) > 0 {
		linked = lists.Among(linked, far)
	}
	return func(ctx context.Context) (bool, error) {
		for _, keys := range [][]wire.Key{linked, lists.Without(far, linked)} {
			if answered, err := d.cfg.Device.Answering(ctx, keys[:min(len(keys), asked)]); len(answered) > 0 || err != nil {
				return false, err
			}
		}
		return len(linked)+len(far) > 0 || len(status.Links) == 0 && status.Members > 1, nil
	}
}

// vouchersApartFrom lists the vouchers that are neither among some devices nor paired with one.
func vouchersApartFrom(l *chain.Ledger, devices []wire.Key) []wire.Key {
	r := l.Roster()
	principal := func(key wire.Key) wire.Key {
		if m, ok := r.Member(key); ok {
			return r.Principal(m).Key
		}
		return key
	}
	pairs := lists.Set(lists.Map(devices, principal))
	return lists.Filter(r.Authority().Vouchers, func(key wire.Key) bool { return !pairs[principal(key)] && !l.Barred(key) })
}

const vetEvery = 3 * time.Second

// vet withholds approval of a change that concerns the vouchers until they have been asked.
func (d *Desk) vet(c *card, l *chain.Ledger) {
	found, known := Findings{}, false
	if !c.Seals.Empty() {
		found.Hold, known = d.holdsRemoval(c.Device.Key, c.Seals)
	} else if all := d.probes.findings.latest(vetEvery, func(ctx context.Context) (map[string]Findings, error) { return d.cfg.Device.Vet(ctx, l.Clone()) }); all != nil {
		found, known = (*all)[c.ID]
	}
	if !known {
		found.Hold = "Your desk is still checking that the gateways answer"
	}
	c.heed(found)
}

// vetCodesEvery is longer, since a large roll-out takes the hubs some seconds.
const vetCodesEvery = 10 * time.Second

// vetCodes withholds approval of devices that came by code until the hubs have been asked for second keys.
func (d *Desk) vetCodes(c *card, l *chain.Ledger) {
	found, known := Findings{}, false
	if all := d.probes.codes.latest(vetCodesEvery, func(ctx context.Context) (map[string]Findings, error) { return d.cfg.Device.VetCodes(ctx, l.Clone()) }); all != nil {
		found, known = (*all)[c.ID]
	}
	if !known {
		found.Hold = "Your desk is still checking the codes of these devices"
	}
	c.heed(found)
}

func (c *card) heed(found Findings) {
	c.Warnings = slices.Concat(c.Warnings, found.Warnings)
	if found.Hold != "" {
		c.Warnings, c.Approve = append([]string{found.Hold}, c.Warnings...), nil
	}
	c.Routine = c.Routine && len(c.Warnings) == 0
}

// holdsRemoval says why the page must not be the first to sign against a voucher, once that is known.
func (d *Desk) holdsRemoval(voucher wire.Key, seals signer.Seals) (hold string, known bool) {
	p := &d.probes
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.seals == nil {
		p.seals = map[wire.Key]*probe[string]{}
	}
	if p.seals[voucher] == nil {
		p.seals[voucher] = &probe[string]{}
	}
	latest := p.seals[voucher].latest(vetEvery, func(ctx context.Context) (string, error) {
		if err := seals.Ask(ctx, d.cfg.Device); err != nil {
			return fmt.Sprintf("Removing this gateway now could stop every clinic (%v). If it is stolen, phone your IT lead, who can go ahead with 'qmesh remove --stolen'.", err), nil
		}
		return "", nil
	})
	if latest == nil {
		return "", false
	}
	return *latest, true
}

// A cutOff counts the receipts for a removal, and names the sites that have sent none.
type cutOff struct {
	Signed  int      `json:"signed"`
	Total   int      `json:"total"`
	Unheard []string `json:"unheard"`
	// Missing names the first few devices that have sent none.
	Missing []string `json:"missing,omitempty"`
}

type removal struct {
	probe[cutOff]
	verifier api.Service
	// wanted is when a page last wanted the count.
	wanted time.Time
}

const maxMissing = 5

func (d *Desk) receipts(key wire.Key) *cutOff {
	p := &d.probes
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.removals, func(_ wire.Key, r *removal) bool { return time.Since(r.wanted) > time.Hour })
	r := p.removals[key]
	if r == nil {
		r = &removal{verifier: d.cfg.Device.Verifier()}
		p.removals[key] = r
	}
	r.wanted = time.Now()
	return r.latest(time.Second/2, func(ctx context.Context) (cutOff, error) {
		got, err := r.verifier.Receipts(ctx, key.String())
		count := cutOff{Signed: len(got.Signed), Total: len(got.Signed) + len(got.Missing)}
		if !got.Counting {
			count.Unheard, count.Missing = words.Missed(got), got.Missing[:min(len(got.Missing), maxMissing)]
		}
		return count, err
	})
}
