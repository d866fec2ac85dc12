package lease

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Ticket is a nonce that a device has sent.
type Ticket struct {
	_      struct{} `cbor:",toarray"`
	Device wire.Key
	Nonce  Nonce
}

// A Petition holds the nonces of a site that has no uplink. A connected device
// asks for grants on their Merkle root, as if that were its own nonce.
type Petition []Ticket

// rivals reports whether two petitions are from one petitioner.
func (p Petition) rivals(o Petition) bool { return p[0].Device == o[0].Device }

func (p Petition) merkle() (Nonce, []Path, error) {
	if len(p) == 0 || len(p) > roster.MaxMembers {
		return Nonce{}, nil, fmt.Errorf("%w: lease request for %d devices", wire.ErrMalformed, len(p))
	}
	nonces := make([]Nonce, len(p))
	for i, t := range p {
		nonces[i] = t.Nonce
	}
	root, paths := merkle(nonces)
	return Nonce(root), paths, nil
}

// A Renewal is a petition and the grants that cover it.
type Renewal struct {
	_        struct{} `cbor:",toarray"`
	Petition Petition
	Replies  []Reply
	// Lists holds those that the grants name. The released form has no room for them, so they are encoded beside it.
	Lists []List `cbor:"-"`
}

// A courier is the state at either end of a renewal by file.
type courier struct {
	// errand is the one in hand, as a relay keeps one request of this device's on file. The others wait their turn.
	errand  *errand
	waiting []*errand
	done    []*errand      // at most one for each petitioner
	held    []*consignment // likewise
	partial map[wire.Key]partialList
	// unsaved is true if an errand has begun or got its grants since they were last stored.
	unsaved bool
}

// An errand is a petition that this device is getting grants for.
type errand struct {
	petition Petition
	began    time.Duration
	root     Nonce
	replies  []Reply
	lists    []List
	retry    pace.Retry
}

// A consignment is an imported renewal.
type consignment struct {
	petition Petition
	replies  []Reply
	parcels  map[wire.Key]*parcel
	// asked is when this device made its own nonce in the petition, and came when the renewal was imported.
	asked, came time.Duration
}

// A parcel is one device's share of a consignment. It answers each request of that device's until
// better grants can be had: the device may have been asleep, or too far behind in the log to count it.
type parcel struct {
	nonce Nonce
	path  Path
}

const (
	maxRenewals = 256
	errandRetry = 30 * time.Second
)

// Petition returns this device's nonce and, on a voucher, those of its site. It
// returns nil while the device renews in the ordinary way.
func (k *Keeper) Petition(now clock.Time) Petition {
	if k.renewing(now.Boot) {
		return nil
	}
	return append(Petition{{Device: k.self, Nonce: k.mint.nonce(now.Boot)}}, k.tickets()...)
}

// renewing reports whether this device renews in the ordinary way.
func (k *Keeper) renewing(now time.Duration) bool {
	return k.holder.failures() == 0 && k.holder.end-now > k.facts.length()-k.facts.usualAge()-2*k.facts.period()
}

// Procure starts to get grants for another device's petition, in place of any
// unfinished one of that device's. It keeps trying for a lease's length, so this device may
// itself be what is carried to an uplink.
func (k *Keeper) Procure(now clock.Time, p Petition) error {
	root, _, err := p.merkle()
	if err != nil {
		return err
	}
	c, e := &k.courier, &errand{petition: p, root: root, began: now.Boot}
	waiting := slices.DeleteFunc(c.unfinished(), e.rivals)
	c.done = slices.DeleteFunc(c.done, func(o *errand) bool { return now.Boot-o.began >= k.facts.length() })
	others, tickets := slices.DeleteFunc(slices.Concat(waiting, c.done), e.rivals), len(p)
	for _, o := range others {
		tickets += len(o.petition)
	}
	if len(others) >= maxRenewals || tickets > roster.MaxMembers {
		return fmt.Errorf("%w: this device carries the lease requests of %d sites already; import this one at another device", wire.ErrOversized, len(others))
	}
	c.errand, c.waiting, c.unsaved = e, waiting, true
	return nil
}

func (e *errand) rivals(o *errand) bool { return e.petition.rivals(o.petition) }

func (c *courier) unfinished() []*errand {
	if c.errand == nil {
		return slices.Clone(c.waiting)
	}
	return append(slices.Clone(c.waiting), c.errand)
}

// next takes up the next errand, if there is one, and returns when to step it.
func (c *courier) next(now time.Duration) time.Duration {
	if c.errand = nil; len(c.waiting) == 0 {
		return pace.Never
	}
	c.errand, c.waiting = c.waiting[0], c.waiting[1:]
	c.errand.retry = pace.Retry{}
	return now
}

// Procuring reports whether a petition awaits grants that may come at any
// moment, because this device is not known to be cut off itself.
func (k *Keeper) Procuring() bool {
	const tries = 5 // which take about 5 s
	e := k.courier.errand
	return e != nil && e.retry.Tries() <= tries && k.holder.failures() < tries
}

// Errands returns when this device last took a petition that names each device. No lease from it outlasts that by more than its length.
func (k *Keeper) Errands() map[wire.Key]time.Duration {
	began := map[wire.Key]time.Duration{}
	for _, e := range slices.Concat(k.courier.done, k.courier.unfinished()) {
		for _, t := range e.petition {
			if earlier, seen := began[t.Device]; !seen || e.began > earlier {
				began[t.Device] = e.began
			}
		}
	}
	return began
}

// Renewals returns the petitions granted within the last lease. This device
// holds everything that their grants name.
func (k *Keeper) Renewals(now clock.Time) (renewals []Renewal) {
	for _, e := range k.courier.done {
		if now.Boot-e.began < k.facts.length() {
			renewals = append(renewals, Renewal{Petition: e.petition, Replies: e.replies, Lists: e.lists})
		}
	}
	return renewals
}

func (k *Keeper) stepErrand() {
	if e := k.courier.errand; e != nil && e.retry.Try(k.now.Boot, errandRetry) {
		for _, v := range k.siteRelays() {
			k.send(v, Message{Request: &Request{Nonce: e.root, Fresh: true, Purpose: ForFile, Relay: true}})
		}
	}
}

// nextErrand ends the errand if it has its grants or is too old.
func (k *Keeper) nextErrand() time.Duration {
	c := &k.courier
	e := c.errand
	if e == nil || k.now.Boot-e.began >= k.facts.length() {
		return c.next(k.now.Boot)
	}
	usable, enough := k.usable(e)
	if !enough {
		return e.retry.Next(errandRetry)
	}
	e.replies, e.lists, c.unsaved = usable, k.listsFor(usable), true
	c.done = slices.DeleteFunc(c.done, e.rivals)
	c.done = append(c.done, e)
	return c.next(k.now.Boot)
}

// usable returns an errand's grants that count, and whether they make a lease.
func (k *Keeper) usable(e *errand) (_ []Reply, enough bool) {
	replies := slices.DeleteFunc(slices.Clone(e.replies), func(r Reply) bool { return !k.facts.honours(&r.Grant) })
	return replies, len(replies) >= k.facts.Roster.Authority().M()
}

// redoErrands asks again where the grants no longer make a lease, unless the petitioner has asked again since.
func (k *Keeper) redoErrands() {
	c := &k.courier
	done := c.done
	c.done = nil
	for _, e := range slices.Backward(done) { // after a restart, a petitioner's newer errand is among them
		if _, enough := k.usable(e); enough {
			c.done = slices.Insert(c.done, 0, e)
		} else if !slices.ContainsFunc(c.unfinished(), e.rivals) {
			c.waiting = append(c.waiting, e)
		}
	}
}

func (k *Keeper) errandReplied(from wire.Key, r *Reply) error {
	if err := r.verify(k.cfg.Scope); err != nil {
		return err
	}
	// A path that is too long once the site's own is added would spoil the file.
	e, voucher := k.courier.errand, r.Grant.Voucher
	if !k.facts.counts(voucher) || r.Grant.Age > 0 || len(r.Path)+bits.Len(uint(len(e.petition))) > maxPath {
		return nil
	}
	if !k.facts.holds(r.Grant.Frontier) {
		k.cfg.Host.Fetch(from)
	}
	e.replies = append(slices.DeleteFunc(e.replies, func(old Reply) bool { return old.Grant.Voucher == voucher }), *r)
	return nil
}

// Deliver hands each device in a renewal its grants, and returns how many
// devices that is: none if the renewal is another site's. Import the log that
// came with it first.
func (k *Keeper) Deliver(now clock.Time, renewal *Renewal) (int, error) {
	k.observe(now)
	root, _, err := renewal.Petition.merkle()
	if err != nil {
		return 0, err
	}
	if !slices.ContainsFunc(renewal.Petition, func(t Ticket) bool { return t.Device == k.self }) {
		return 0, nil
	}
	k.learnLists(renewal)
	if err := k.checkRenewal(root, renewal); err != nil {
		return 0, err
	}
	c := k.hold(renewal)
	for _, t := range renewal.Petition {
		k.deliver(c, t.Device)
	}
	return len(c.parcels), nil
}

// Held returns the renewals that Deliver has taken, and keeps for the devices that ask.
func (k *Keeper) Held() (renewals []Renewal) {
	for _, c := range k.courier.held {
		renewals = append(renewals, Renewal{Petition: c.petition, Replies: c.replies, Lists: k.listsFor(c.replies)})
	}
	return renewals
}

// Hold takes back, after a restart, a renewal that Held returned.
func (k *Keeper) Hold(renewal *Renewal) {
	if _, _, err := renewal.Petition.merkle(); err == nil {
		k.learnLists(renewal)
		k.hold(renewal)
	}
}

// hold keeps each petitioner's newest renewal.
func (k *Keeper) hold(renewal *Renewal) *consignment {
	c := &consignment{petition: renewal.Petition, replies: renewal.Replies, parcels: map[wire.Key]*parcel{}, asked: math.MinInt64, came: k.now.Boot}
	_, paths, _ := c.petition.merkle()
	for i, t := range c.petition {
		if _, member := k.facts.Roster.Member(t.Device); member && !k.facts.Barred(t.Device) {
			c.parcels[t.Device] = &parcel{nonce: t.Nonce, path: paths[i]}
		}
		if made, ok := k.mint.madeAt(t.Nonce); ok {
			c.asked = made
		}
	}
	held := slices.DeleteFunc(k.courier.held, func(o *consignment) bool {
		return k.now.Boot-o.came >= k.facts.length() || o.petition.rivals(c.petition) && o.asked <= c.asked
	})
	if !slices.ContainsFunc(held, func(o *consignment) bool { return o.petition.rivals(c.petition) }) {
		held = append(held, c)
	}
	k.courier.held = held[max(0, len(held)-maxRenewals):]
	return c
}

func (k *Keeper) checkRenewal(root Nonce, renewal *Renewal) error {
	if len(renewal.Replies) > roster.MaxVouchers {
		return fmt.Errorf("%w: lease file with %d grants", wire.ErrOversized, len(renewal.Replies))
	}
	signers := map[wire.Key]bool{}
	for _, r := range renewal.Replies {
		if r.Nonce != root {
			return fmt.Errorf("%w: a grant in the lease file is for another request", wire.ErrForged)
		}
		if err := r.verify(k.cfg.Scope); err != nil {
			return err
		}
		if k.facts.honours(&r.Grant) {
			signers[r.Grant.Voucher] = true
		}
	}
	if m := k.facts.Roster.Authority().M(); len(signers) < m {
		return fmt.Errorf("%w: %d grants in the lease file count, and a lease takes %d", wire.ErrUnderSigned, len(signers), m)
	}
	for _, t := range renewal.Petition {
		if made, ok := k.mint.madeAt(t.Nonce); ok && t.Device == k.self && k.now.Boot-made >= k.facts.length() {
			return fmt.Errorf("%w: the lease request was made more than a lease ago; make a new one", wire.ErrOlder)
		}
	}
	return nil
}

// redeliver answers a request with the carried grants, unless better ones can be had. A lease that
// ends no later than they can is no sign of that, since it may have come in the same file.
func (k *Keeper) redeliver(device wire.Key) {
	for _, c := range k.courier.held {
		spent := c.came + k.facts.length()
		better := k.holder.end > spent && k.renewing(k.now.Boot)
		if k.now.Boot < spent && !better {
			k.deliver(c, device)
		}
	}
}

func (k *Keeper) deliver(c *consignment, device wire.Key) {
	p := c.parcels[device]
	if p == nil {
		return
	}
	for _, r := range c.replies {
		k.send(device, Message{Reply: &Reply{Nonce: p.nonce, Path: slices.Concat(p.path, r.Path), Grant: r.Grant}})
		k.sendList(device, r.Grant.Frontier.Digest, 0)
	}
}
