package pair

import (
	"context"
	"crypto/ecdh"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/wg"
)

// listenFor is how long a member that starts, or has stood still, waits to hear whether its partner leads.
const listenFor = 3 * time.Second

// Phones is what a Seat needs of a *session.Table.
type Phones interface {
	GatewayKeys() []*ecdh.PrivateKey
	AddGatewayKeys([]*ecdh.PrivateKey)
	PhonesHeard() []envelope.Phone
	CallPhone(envelope.Phone)
	ForgetPhones()
}

// Config is what NewSeat needs. No function may block.
type Config struct {
	*filter.Filter
	Send   Send
	Phones Phones
	// Received counts the packets that the gate has let in.
	Received func() uint64
	// Dir is the state directory, or empty.
	Dir  string
	Port uint16
	// Assignments is as a rule the function of that name, and IsHome reports whether a link is the one that some served hosts are on.
	Assignments func() []Assigned
	IsHome      func(link int, hosts netip.Prefix) bool
	// LeadsTo is also true if they lie behind a router there.
	LeadsTo func(link int, hosts netip.Prefix) bool
	ARP     Neighbourhood
	// Forwards reports whether this machine would pass packets on to a subnet.
	Forwards func() bool
	// Advertised is true if the owner has given an address at which other sites reach this device.
	Advertised bool
	// ReachesAfar reports whether a member is reached beyond the LAN, and through no other.
	ReachesAfar func(wire.Key) bool
	// Strayed follows each change of Seat.Astray, and TookLead each start of its leading.
	Strayed, TookLead func()
	Stamps            *wg.Stamps
	// AnswerFrom has what is sent to a phone leave from a shared address, on a link.
	AnswerFrom func(source netip.Addr, link int, phone netip.AddrPort)
	Logger     *slog.Logger
}

// A Seat is this device's part in a pair. It is idle unless the log gives the device shared addresses.
type Seat struct {
	cfg     Config
	changed chan struct{}
	born    time.Duration
	arming  *arming
	// muteAt is the reading of clock.Time.Boot from which Mute is true, or 0 for never.
	muteAt atomic.Int64
	unsure atomic.Bool
	// lookedAfar belongs to Run.
	lookedAfar time.Duration

	mu sync.Mutex
	members
	// keys are those that the partner may be given, this device's own first.
	keys      []*ecdh.PrivateKey
	nonce     nonce
	candidacy candidacy
	lan       lan
	said      word
	tenure    tenure
	// told is the rest of the partner's last reply.
	told envelope.Handover
	// partnerNeedsLead is also from that reply.
	partnerNeedsLead bool
	mirror           mirror
	// deaf is what package failover last said.
	deaf, forwards, reachesHub bool
	// These are readings of clock.Time.Boot. polled is when package failover last asked for the orders,
	// and polledSince when it began to. unready is when this member last led, or could not have.
	ticked, woke, doubted, asked, polled, polledSince, unready time.Duration
	// trialEnds is when this hub stops leading for the sake of a lease, or 0 if it has not tried in this lapse.
	trialEnds time.Duration
	// level is when it was last on as many LANs as its partner.
	level time.Duration
	// callBacks are when the phones are to be called away from a partner that has led too.
	callBacks []time.Duration
	takeovers uint8
	// called holds when each phone was called, by its address outside the tunnel, for redirectFor.
	called map[netip.Addr]time.Duration
}

// members are the devices of a pair, as one of them sees it.
type members struct {
	// self and gateway are nil unless the device has shared addresses. partner is nil too if that is shut out.
	self, gateway, partner *roster.Member
	// founder is true if this device is the gateway, and not by a promotion.
	founder bool
}

// NewSeat returns a Seat that does nothing before Run.
func NewSeat(cfg Config) *Seat {
	s := &Seat{cfg: cfg, nonce: newNonce(), born: cfg.Clock.Now().Boot, changed: make(chan struct{}, 1), arming: newArming(cfg.Dir, cfg.Phones, cfg.ARP)}
	s.mirror.heard, s.called = map[netip.Addr]envelope.Phone{}, map[netip.Addr]time.Duration{}
	s.mirror.known = map[netip.Addr]envelope.Phone{}
	cfg.Gate.SetAstray(s.Astray())
	return s
}

// publishAstray tells the gate and the guards, and returns what it has told them.
func (s *Seat) publishAstray() bool {
	astray := s.Astray()
	if s.cfg.Gate.SetAstray(astray) {
		s.cfg.Strayed()
	}
	return astray
}

// Astray reports whether this device may be on another LAN than its pair's, so that it must not treat any link as its subnets'.
// It reads the log itself, since the guards may follow a new pair before Run does.
func (s *Seat) Astray() bool {
	m, _ := s.findMembers()
	return s.arming.astray(m)
}

// Vouches reports whether this device may prove its LAN to others, who keep a proof for good. What it has saved is not enough
// for that while a partner that leads could yet show it to have been moved.
func (s *Seat) Vouches() bool {
	now := s.cfg.Clock.Now().Boot
	s.mu.Lock()
	defer s.mu.Unlock()
	switch where, proved := s.arming.verdict(); {
	case where != home:
		return where == unpaired
	case proved, s.candidacy.alone:
		return true
	}
	return s.candidacy.carries() && (s.candidacy.partnerHeard || now-s.born >= takeoverWithin)
}

// Unsure reports whether a connection that the gate refuses may be one that the partner carries, so that it must not be reset.
func (s *Seat) Unsure() bool {
	return s.unsure.Load()
}

// ViewChanged must follow each new view. It never blocks.
func (s *Seat) ViewChanged() { wait.Signal(s.changed) }

// Run works until ctx ends.
func (s *Seat) Run(ctx context.Context) {
	defer s.arming.saver.Close()
	defer s.arming.asker.Test(nil)
	for {
		var next <-chan time.Time
		if s.tick() {
			next = time.After(tickEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		case <-next:
		}
	}
}

func (s *Seat) findMembers() (m members, shutOut bool) {
	v, now := s.cfg.View(), s.cfg.Clock.Now()
	self, ok := v.Roster.Member(v.Self)
	if !ok || len(v.Roster.Principal(self).Shared) == 0 {
		return m, true
	}
	m.self, m.gateway = self, v.Roster.Principal(self)
	m.founder = m.self == m.gateway && !v.Roster.Promoted(v.Self)
	if partner, ok := v.Roster.Partner(v.Self); ok && !surelyShutOut(v, now, partner) {
		m.partner = partner
	}
	return m, policy.Standing(v, now, self) != ""
}

// surelyShutOut is false of a member whose expiry this device has no date to judge. That member knows best itself.
func surelyShutOut(v *view.View, now clock.Time, m *roster.Member) bool {
	refusal := policy.Standing(v, now, m)
	_, dated := v.Date(now)
	return refusal != "" && (refusal != policy.ErrExpired || dated)
}

// stayIdle leaves nothing of a pair that has ended. With no address to share, a gateway carries its own subnets.
func (s *Seat) stayIdle() {
	s.mu.Lock()
	s.members, s.lan, s.candidacy, s.tenure = members{}, lan{}, candidacy{}, tenure{}
	s.muteAt.Store(0)
	s.mu.Unlock()
	s.unsure.Store(false)
	v := s.cfg.View()
	if self, ok := v.Member(v.Self); ok {
		gateway := v.Roster.Principal(self).Key
		s.cfg.Gate.SetLeader(gateway, gateway)
		if len(v.Roster.Phones(v.Self)) > 0 { // with none, a restored key may be meant for its next clinic
			s.arming.keysFor(v.Roster, self)
		}
		if v.Leased(s.cfg.Clock.Now()) { // and not just behind with the log
			s.arming.leave(len(self.Routes) > 0 && v.Roster.Promoted(v.Self))
		}
	}
	s.publishAstray()
}

// tick looks at the log and the machine, and reports whether this device has a part to play.
func (s *Seat) tick() (seated bool) {
	m, shutOut := s.findMembers()
	if m.self == nil {
		s.stayIdle()
		return false
	}
	found, forwards := survey(m.gateway, s.cfg.Assignments(), s.cfg.IsHome), s.cfg.Forwards()
	found.countBeyond(m.gateway, s.cfg.LeadsTo)
	v, now := s.cfg.View(), s.cfg.Clock.Now()
	s.lookAfar(v, m, now.Boot)
	s.mu.Lock()
	s.members, s.lan, s.forwards = m, found, forwards
	s.keys = s.arming.keysFor(v.Roster, m.gateway)
	woke := s.ticked == 0 || now.Boot-s.ticked >= silentAfter
	if woke { // the partner may have taken over meanwhile
		s.woke = now.Boot
	}
	s.ticked = now.Boot
	if s.told.Site.LANs <= found.count() || s.reachesHub && !s.told.Site.ReachesHub {
		s.level = now.Boot
	}
	s.tenure.follow(found.holds, s.said, s.cfg.Received(), now.Boot)
	was := s.candidacy
	partnerProves := s.said.claim(now.Boot).Leads && !was.carries() && !s.told.Site.OnlyPhones
	s.arming.check(m, found, partnerProves, woke, now.Boot)
	lost := s.publishAstray() && !s.arming.knowsOnlyPhones()
	if woke || found.holds || !s.ready(now.Boot) {
		s.unready = now.Boot
	}
	s.planTrial(v.Leased(now), now.Boot)
	own := envelope.Claim{Leads: found.holds && !shutOut && !lost, For: now.Boot - s.tenure.since, Fit: s.fit(v, now), Used: s.tenure.used(now.Boot)}
	s.candidacy = candidacy{
		standby: m.self != m.gateway, alone: m.partner == nil, supervised: s.supervised(now.Boot),
		starting: now.Boot-s.woke < listenFor && s.said.asked < s.woke, partnerHeard: s.said.fresh(now.Boot),
		own: own, able: !lost && !shutOut && found.obstacle == "", partner: s.said.claim(now.Boot), tookOver: s.tenure.tookOver,
	}
	if s.candidacy.unsure() {
		s.doubted = now.Boot
	}
	s.unsure.Store(s.doubted != 0 && now.Boot-s.doubted < silentAfter) // by when the partner's notes have come
	if s.Mute() && s.candidacy.own.Leads && !was.own.Leads {           // its handshakes have not left
		s.mirror.recall(s.cfg.Phones.PhonesHeard())
		s.cfg.Phones.ForgetPhones()
	}
	s.muteAt.Store(int64(s.candidacy.muteAt(now.Boot)))
	effects := append(s.follow(was.carries()), s.ask(now.Boot)...)
	if s.candidacy.leads() && !was.leads() {
		s.takeovers++
		effects = append(effects, s.cfg.TookLead)
	}
	s.mu.Unlock()
	for _, effect := range effects {
		effect()
	}
	return true
}

func (s *Seat) lookAfar(v *view.View, m members, now time.Duration) {
	if now-s.lookedAfar < lookEvery {
		return
	}
	reaches := slices.ContainsFunc(v.Roster.Authority().Vouchers, func(key wire.Key) bool {
		return (m.partner == nil || key != m.partner.Key) && key != v.Self && s.cfg.ReachesAfar(key)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lookedAfar, s.reachesHub = now, reaches
}

// fit reports whether this member should lead. One that is not yields to a partner that is, so a fault that both have moves nothing.
func (s *Seat) fit(v *view.View, now clock.Time) bool {
	partner := s.said.claim(now.Boot)
	switch {
	case s.deaf:
		return false
	case !v.Leased(now):
		partnerUnfit := s.said.fresh(now.Boot) && !partner.Fit
		betterPlaced := partnerUnfit && (s.soleVoucher(v) || s.hiddenAside())
		return now.Boot < s.trialEnds || betterPlaced && v.Settled(now)
	case partner.Fit && s.told.Ready:
		return s.whole() && !s.partnerNeedsLead && (!s.outdone() || s.hiddenAside())
	}
	return true
}

// soleVoucher reports whether this member is the only one of the pair that phones may reach in a lapse.
func (s *Seat) soleVoucher(v *view.View) bool {
	return s.partner != nil && v.IsVoucher(s.self.Key) && !v.IsVoucher(s.partner.Key)
}

// whole reports whether this machine could carry every LAN.
func (s *Seat) whole() bool {
	return s.lan.lacking == "" && s.forwards && !s.arming.knowsOnlyPhones()
}

// outdone reports whether the partner has been on more of the routed LANs for longer than a new route takes to reach both.
func (s *Seat) outdone() bool { return s.ticked-s.level >= silentAfter }

// ready reports whether this member would carry everything if it led, even after a restart.
func (s *Seat) ready(now time.Duration) bool {
	return s.canMove(now) && s.whole() && s.arming.saver.Err() == nil && !s.lacksKeys()
}

// lacksKeys reports whether the partner has a key for the phones that this machine has not.
func (s *Seat) lacksKeys() bool { return s.partner != nil && s.arming.lacksKeys(s.told.Offers) }

// canMove reports whether this machine can take the addresses, and let go of them.
func (s *Seat) canMove(now time.Duration) bool { return s.candidacy.able && s.steady(now) && !s.deaf }

// reclaimAfter is how long a hub must have been ready before it takes the lead back.
const reclaimAfter = 10 * time.Second

func (s *Seat) needsLead(now time.Duration) bool {
	return s.hiddenAside() && now-s.unready >= reclaimAfter
}

// trialFor lets other sites call a hub again.
const trialFor = 45 * time.Second

// planTrial has a hub that reaches no other voucher lead once in each lapse, since a lease may come only through its forwarded port.
func (s *Seat) planTrial(leased bool, now time.Duration) {
	if leased {
		s.trialEnds = 0
	} else if s.trialEnds == 0 && !s.reachesHub && s.needsLead(now) {
		s.trialEnds = now + trialFor
	}
}

// hiddenAside reports whether other sites may be unable to reach this hub while it stands aside. Its router's forwarded port may lead to the shared address.
func (s *Seat) hiddenAside() bool {
	cutOff := s.told.Site.ReachesHub && !s.reachesHub // the lead would not bring its uplink back
	defers := s.candidacy.standby && (s.told.Site.Forwarded || s.outdone())
	return s.forwarded() && !cutOff && !defers
}

func (s *Seat) forwarded() bool {
	return s.cfg.Advertised && !s.lan.public && s.cfg.View().IsVoucher(s.self.Key)
}

// follow tells the gate who carries the pair's packets. If that has changed, it returns what moves the phones.
func (s *Seat) follow(carried bool) (effects []func()) {
	carries, leader := s.candidacy.carries(), s.self
	if !carries {
		leader = s.partner
	}
	s.cfg.Gate.SetLeader(s.gateway.Key, leader.Key)
	if carries == carried {
		return nil
	}
	s.cfg.Logger.Info("the subnets and phones have a new leader", "gateway", s.gateway.Name, "leader", leader.Name)
	if !carries {
		s.nonce = newNonce() // to be told everything afresh, since a gate that carries keeps its own notes
		return []func(){s.cfg.Phones.ForgetPhones}
	}
	s.mirror.restart()
	return nil
}

// redirectFor is how long after a call a phone on the LAN is told where the shared address is.
const redirectFor = 5 * time.Second

// callBackAfter lets a partner's last calls arrive first, and callBackAgain those that had to wait for a route.
const callBackAfter, callBackAgain = 500 * time.Millisecond, 2500 * time.Millisecond

// ask returns the query to the partner, if one is due, and the calls to the phones that a new leader owes.
func (s *Seat) ask(now time.Duration) (effects []func()) {
	maps.DeleteFunc(s.called, func(_ netip.Addr, at time.Duration) bool { return now-at >= redirectFor })
	if s.candidacy.leads() {
		if len(s.callBacks) > 0 && now >= s.callBacks[0] {
			s.callBacks = s.callBacks[1:]
			s.mirror.recallAll()
		}
		for _, phone := range s.mirror.takePhones() {
			berths := s.lan.berths
			s.called[phone.At.Addr()] = now
			effects = append(effects, func() { s.call(phone, berths) })
		}
	}
	if s.partner == nil || now-s.asked < askEvery {
		return effects
	}
	to, query := s.partner.Key, s.query(now)
	return append(effects, func() { s.cfg.Send(to, query) })
}

func (s *Seat) query(now time.Duration) envelope.LeadQuery {
	query := s.nonce.query(now)
	query.WantsSite, query.Position = envelope.Set, s.cfg.View().Position
	s.asked, query.Wants = now, envelope.Wants{Keys: s.arming.wantsKeys(s.partner.Key, s.told.Offers), After: s.told.Batch}
	return query
}

// call comes from the address that the phone dials, or a phone that roams would stay with this machine.
func (s *Seat) call(phone envelope.Phone, berths []Berth) {
	from := berths[0]
	for _, b := range berths {
		if b.Own.Contains(phone.At.Addr()) {
			from = b
		}
	}
	s.cfg.AnswerFrom(from.Shared, from.Own.Index, phone.At)
	s.cfg.Phones.CallPhone(phone)
}

// Mute reports whether nothing may be sent to a phone. A phone follows whoever has its gateway's key, so one
// packet from a member that has lost the lead, or has stood still and may have, would take it from the leader.
func (s *Seat) Mute() bool {
	at := time.Duration(s.muteAt.Load())
	return at != 0 && s.cfg.Clock.Now().Boot >= at
}

func (s *Seat) isPartner(key wire.Key) bool { return s.partner != nil && s.partner.Key == key }

// Query answers a member that asks who leads. Only the partner is handed anything.
func (s *Seat) Query(from wire.Key, query envelope.LeadQuery) {
	now := s.cfg.Clock.Now().Boot
	reply := envelope.LeadReply{Nonce: query.Nonce, Sent: query.Sent}
	s.mu.Lock()
	reply.Claim = s.candidacy.own
	reply.Claim.Leads = reply.Claim.Leads && s.candidacy.carries() && now-s.ticked < silentAfter
	if s.isPartner(from) {
		reply.Handover = s.handOver(query, now)
		reply.Ceiling, reply.Wall = uint64(s.cfg.Stamps.Ceiling()), time.Now().UnixNano()
		if s.needsLead(now) && s.candidacy.own.Fit {
			reply.NeedsLead = envelope.Set
		}
	}
	s.mu.Unlock()
	s.cfg.Send(from, reply)
}

func (s *Seat) handOver(query envelope.LeadQuery, now time.Duration) (h envelope.Handover) {
	// A standby that is armed takes the addresses, so the gateway must first be able to let go of them.
	keys, mayGive := s.keys, s.canMove(now) && (s.candidacy.own.Leads || s.candidacy.partner.Leads)
	if s.candidacy.standby { // the phones may know a key that only it has, from a backup or an earlier partner
		keys, mayGive = lists.Filter(keys[1:], s.isNoMembers), true
	}
	if query.Wants.Keys && mayGive && len(keys) > 0 {
		h.Keys = sealKeys(keys, s.members)
	} else {
		h = s.mirror.next(s.cfg, query, now)
	}
	h.Ready, h.Port, h.Offers = s.ready(now), s.cfg.Port, lists.Map(keys, tagOf)
	h.Site = s.site(h.Keys == nil && h.Batch == 0)
	return h
}

// isNoMembers is false of the partner's key, and of that of a gateway that this standby has left.
func (s *Seat) isNoMembers(key *ecdh.PrivateKey) bool {
	_, member := s.cfg.View().Roster.ByTunnel(wire.TunnelKey(key.PublicKey().Bytes()))
	return !member
}

func (s *Seat) site(room bool) (site envelope.Site) {
	site.ReachesHub, site.LANs, site.Takeovers, site.Forwarded = s.reachesHub, s.lan.count(), s.takeovers, s.forwarded()
	site.OnlyPhones = s.arming.knowsOnlyPhones()
	if room {
		site.Neighbours = s.arming.introductions()
	}
	return site
}

// Reply takes a member's answer to a query.
func (s *Seat) Reply(from wire.Key, reply envelope.LeadReply) {
	now := s.cfg.Clock.Now().Boot
	s.mu.Lock()
	if !s.isPartner(from) || !s.said.take(reply, s.nonce, now) {
		s.mu.Unlock()
		return
	}
	h := reply.Handover
	if h.Keys != nil {
		s.arming.takeKeys(h.Keys, s.members)
	}
	if h.Batch != s.told.Batch {
		s.mirror.take(s.cfg, h)
	}
	mayHaveLed := reply.Claim.Leads || h.Site.Takeovers != s.told.Site.Takeovers || s.candidacy.tookOver && !s.candidacy.partnerHeard
	if mayHaveLed && s.candidacy.own.Leads {
		s.callBacks = []time.Duration{now + callBackAfter, now + callBackAgain}
	}
	s.told, s.partnerNeedsLead = h, reply.NeedsLead == envelope.Set
	s.arming.meet(h.Site.Neighbours)
	s.cfg.Stamps.Raise(int64(reply.Ceiling))
	if reply.Claim.Leads { // it may call a phone, and die before it has said so
		s.cfg.Stamps.Pass(time.Unix(0, reply.Wall).Add(silentAfter))
	}
	var query envelope.LeadQuery
	more := h.Batch != 0 && (len(h.Notes) == envelope.MaxHandedNotes || len(h.Phones) > 0)
	if more {
		query = s.query(now)
	}
	s.mu.Unlock()
	if more {
		s.cfg.Send(from, query)
	}
}

// Proof takes a gateway's answer to a question on its LAN.
func (s *Seat) Proof(from wire.Key, answer [16]byte) { s.arming.asker.Heard(from, answer) }
