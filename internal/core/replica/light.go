package replica

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A light device follows only outcomes: sealed entries, orders, suspensions, withdrawals and proofs. A full one
// also follows proposals and votes. A light device joins no two sites: either it links to nobody beyond its one LAN, or
// it is alone and has one link, to a voucher. So a site's gateway and borders hold everything.
//
//	        its sources hold just what it holds,
//	        and nobody has a use for proposals
//	full --------------------------------------> light
//	  ^                                            | a command, a follower that asks,
//	  +--------------- waking <--------------------+ a saved reseat, or a link that joins sites
//	   it has pulled from a source that is full
//
// A device that is not light asks its sources not to be, so it has several ways to the borders, and its gateway cannot withhold anything.

const (
	// attendFor is how long a command keeps a device full.
	attendFor = 2 * time.Minute
	// wakingPatience is how long commands wait for a device that is waking.
	wakingPatience = time.Second
)

// An interest is the payload of KindInterest. A peer that has sent none has the zero value: it is full, and asks nothing.
type interest uint8

const (
	isLight interest = 1 << iota
	isWaking
	// asksFull asks the receiver not to be light.
	asksFull
)

type lightness struct {
	// mode is isLight, isWaking or 0.
	mode                  interest
	attendedUntil, wokeAt time.Duration
	// attended is View.Attended.
	attended bool
	// reseating means that a saved entry names other vouchers, who may have to seal it. Any device may be among them.
	reseating bool
	// untold means that the disk bears untoldKey.
	untold bool
	// toldAny means that some link has last been told an interest other than zero.
	toldAny bool
}

// interests is a link's part in that.
type interests struct{ ours, theirs interest }

// Attend has the device follow proposals and votes for a while, because somebody is looking at them.
// It reports whether a command should go on, because the device is full or has had time to be. Poll it.
func (r *Replica) Attend(now clock.Time) (ready bool) {
	r.begin(now)
	r.attend()
	r.finish()
	return !r.Waking() || now.Boot >= r.wokeAt+wakingPatience
}

// Waking reports whether the device has been light, and has yet to fetch the changes that wait.
func (r *Replica) Waking() bool { return r.mode == isWaking }

func (r *Replica) attend() {
	r.attendedUntil = r.now.Boot + attendFor
	r.reviewInterest()
}

func (r *Replica) isAttended() bool {
	return r.cfg.Attended || r.now.Boot < r.attendedUntil || r.reseating || r.mustTellHubs()
}

// Light reports whether the device is following only outcomes, and so may lack changes that wait.
func (r *Replica) Light() bool { return r.mode == isLight }

// onlyOutcomes reports whether a link leaves proposals out. l may be nil. A peer reads that it is asked to be full before whatever follows.
func (r *Replica) onlyOutcomes(l *link) bool {
	return l != nil && (r.Light() || l.theirs&isLight != 0 && l.ours&asksFull == 0)
}

func (r *Replica) receiveInterest(from wire.Key, payload []byte) error {
	if len(payload) != 1 {
		return fmt.Errorf("%w: an interest of %d bytes", wire.ErrMalformed, len(payload))
	}
	if l := r.link(from); l != nil {
		was := l.theirs
		l.theirs = interest(payload[0])
		r.stir(l)
		if l.unsure = l.unsure || !was.full() && r.pullsOnWaking(l); r.Waking() {
			r.askSources()
		}
		r.rest()
	}
	return nil
}

func (i interest) full() bool { return i&(isLight|isWaking) == 0 }

// pullsOnWaking reports whether a peer may hold proposals that it has not pushed, and that this device wants.
func (r *Replica) pullsOnWaking(l *link) bool {
	return l.member && l.theirs.full() && !r.Light()
}

// askSources does not have them take turns, since a person is waiting and the gateway may be dead.
func (r *Replica) askSources() {
	for _, l := range r.links {
		if l.unsure && !l.asked && r.upstream(l) {
			r.ask(l, pullBudget)
		}
	}
}

// upstream reports whether this device counts on a peer for news.
func (r *Replica) upstream(l *link) bool {
	return l.following || l.member && r.v.around != nil && slices.Contains(r.v.around.Sources, l.peer)
}

// mayBeLight reports whether nobody needs this device to hold proposals.
func (r *Replica) mayBeLight() bool {
	around := r.v.around
	if around == nil || !r.soleFeed || r.isAttended() || !r.allKnowInterests() {
		return false
	}
	joinsNoSites := func(l *link) bool {
		if len(around.Nearby) == 0 {
			return l.peer == r.feed && around.Tier == 0
		}
		return around.Inner && r.near(l.peer)
	}
	return lists.Every(r.links, func(l *link) bool { return !l.member || joinsNoSites(l) && l.theirs&asksFull == 0 })
}

// allKnowInterests is false while the log's format admits releases that would refuse KindInterest.
func (r *Replica) allKnowInterests() bool {
	return !r.ledger.Empty() && r.ledger.Head().Header.Format >= chain.CertificateFormat
}

// rest makes the device light once its sources have all that it has, so that no proposal ends with it.
func (r *Replica) rest() {
	shared := func(l *link) bool { return !r.upstream(l) || l.heard == r.holdings().digest }
	if !r.Light() && r.mayBeLight() && lists.Every(r.links, shared) {
		r.mode = isLight
	}
}

// restAlone spares a lone device the wait for a digest, if its hub's summary at the same length shows all that it has.
func (r *Replica) restAlone(l *link, theirs []item) {
	if r.offSite(l) && r.mayBeLight() && !exceeds(r.holdings().items, theirs) {
		r.mode = isLight
	}
}

// reviewInterest makes every other move, and tells the links.
func (r *Replica) reviewInterest() {
	if attended := r.isAttended(); attended != r.attended {
		r.attended = attended
		r.republish()
	}
	if r.Light() && !r.mayBeLight() {
		r.mode, r.wokeAt = isWaking, r.now.Boot
		defer r.askSources() // once they have been told
		for _, l := range r.links {
			l.unsure = l.unsure || r.pullsOnWaking(l)
			r.stir(l)
		}
	}
	isVoucher := r.ledger.Roster().Authority().IsVoucher
	if r.Waking() && (isVoucher(r.self) || slices.ContainsFunc(r.links, r.levelWith)) {
		r.mode = 0
	}
	if !r.toldAny && !r.hasInterests() {
		return
	}
	r.toldAny = false
	for _, l := range r.links {
		ours := r.mode
		if needed := !r.Light() && r.upstream(l) || r.reseating; needed && !isVoucher(l.peer) {
			ours |= asksFull
		}
		if l.member && ours != l.ours {
			l.ours = ours
			r.send(l.peer, Frame(KindInterest, []byte{byte(ours)}))
		}
		r.toldAny = r.toldAny || l.ours != 0
	}
}

// hasInterests is false if the device has nothing to tell any link. With no survey it is never light, and waits to hear that a peer may be.
func (r *Replica) hasInterests() bool {
	if !r.allKnowInterests() || r.ledger.Roster().Authority().IsVoucher(r.self) && !r.reseating {
		return false
	}
	return r.v.around != nil || slices.ContainsFunc(r.links, func(l *link) bool { return l.theirs != 0 })
}

func (r *Replica) levelWith(l *link) bool {
	return r.upstream(l) && l.summarised && l.theirs.full() && !r.ahead(l)
}
