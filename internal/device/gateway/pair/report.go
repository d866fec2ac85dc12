package pair

import (
	"fmt"
	"net/netip"
	"time"

	"qmesh/internal/device/host/onlink"
)

// Orders say what this machine is to do about the shared addresses.
type Orders struct {
	Berths []Berth
	// Priority is VRRP's. With 0 the machine must not have the addresses. Fallback takes its place when the daemon stops answering.
	Priority, Fallback int
	// Announce is true while it should send gratuitous ARP for them.
	Announce bool
	// Listen is true while it should find out whether it is deaf.
	Listen bool
	// Phones are to be told one by one while it announces. They are listed by the shared address on their LAN.
	Phones map[netip.Addr][]netip.Addr
}

// Orders is for a caller that obeys them, and asks again several times a second. isolated says that the daemon has no links,
// and deaf that nothing comes from the LAN. A daemon that has just started may not know its links yet.
func (s *Seat) Orders(isolated, deaf bool) (_ Orders, known bool) {
	now := s.cfg.Clock.Now().Boot
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.polled >= restartAfter {
		s.polledSince = now
	}
	s.polled, s.deaf = now, deaf
	if s.self == nil || s.lan.obstacle != "" {
		return Orders{}, now-s.born >= listenFor
	}
	candidacy := s.candidacy
	candidacy.isolated = isolated
	if now-s.ticked >= silentAfter { // the daemon has stood still, and may have lost the addresses
		candidacy.own.Leads, candidacy.own.Fit = false, false
	}
	return Orders{s.lan.berths, candidacy.priority(), candidacy.fallback(), candidacy.announces(), candidacy.partnerHeard, s.calledNearby()}, true
}

func (s *Seat) calledNearby() map[netip.Addr][]netip.Addr {
	phones := map[netip.Addr][]netip.Addr{}
	for phone := range s.called {
		for _, b := range s.lan.berths {
			if b.Own.Contains(phone) {
				phones[b.Shared] = append(phones[b.Shared], phone)
			}
		}
	}
	return phones
}

func (s *Seat) supervised(now time.Duration) bool { return s.polled != 0 && now-s.polled < listenFor }

// The service starts package failover again after restartAfter. One whose keepalived cannot start ends within steadyAfter.
const restartAfter, steadyAfter = time.Second, 500 * time.Millisecond

// steady reports whether package failover has lasted long enough to show that keepalived runs.
func (s *Seat) steady(now time.Duration) bool {
	return s.supervised(now) && s.polled-s.polledSince >= steadyAfter
}

// A Report says how this device's pair stands. It is zero if the device has no shared addresses.
type Report struct {
	// Standby is empty if there is none that may carry anything, and Leader if neither is known to lead.
	Gateway, Standby, Leader string
	Shared                   []netip.Addr
	// Ready is true if one leads, and the other would take over now.
	Ready bool
	// Mirrored counts the open connections that the partner has told of.
	Mirrored int
	Warnings []string
}

// Report is for status.
func (s *Seat) Report() (r Report) {
	v, now := s.cfg.View(), s.cfg.Clock.Now().Boot
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.self == nil {
		if self, ok := v.Member(v.Self); ok && self.IsStandby() {
			r.Warnings = []string{fmt.Sprintf("this device cannot stand by for %s: both must be members with the same home network, other networks and tags, "+
				"and share an address; see 'qmesh devices'", v.Roster.Label(self.StandsBy))}
		}
		return r
	}
	r = Report{Gateway: s.gateway.Name, Shared: s.gateway.Shared, Mirrored: s.cfg.Gate.Mirrored(now)}
	if standby, ok := v.Roster.Standby(s.gateway.Key); ok {
		r.Standby = standby.Name
	}
	if s.candidacy.leads() {
		r.Leader = s.self.Name
	} else if s.candidacy.partner.Leads && s.partner != nil {
		r.Leader = s.partner.Name
	}
	if trouble := s.trouble(now); trouble != "" {
		r.Warnings = []string{"failover is not ready, because " + trouble}
	} else {
		r.Ready = s.candidacy.able && s.candidacy.own.Leads != s.candidacy.partner.Leads && !s.candidacy.alone
	}
	return r
}

// trouble gives the first thing that an operator has to mend.
func (s *Seat) trouble(now time.Duration) string {
	switch unsaved := s.arming.saver.Err(); {
	case !s.supervised(now):
		return "nothing moves the shared address on this machine: install keepalived, and run 'sudo systemctl enable --now qmesh-failover' or 'sudo qmesh failover'"
	case s.lan.obstacle != "":
		return s.lan.obstacle
	case !s.steady(now):
		return "the failover service has only just started: if this lasts, keepalived keeps failing, and 'journalctl -u qmesh-failover' says why"
	case s.lan.lacking != "":
		return s.lan.lacking
	case s.arming.knowsOnlyPhones():
		return "no known machine answers on the routed LAN, so this one carries only the phones: switch one on, or run 'sudo qmesh failover --here' and restart the daemon"
	case s.Astray() && s.partner != nil && s.candidacy.partner.Leads && s.told.Ready:
		return fmt.Sprintf("%s has not proved that both are on one LAN: plug them into the same one, and let UDP port %d in there", s.partner.Name, onlink.Port)
	case s.Astray() && !s.candidacy.partner.Leads && (!s.candidacy.partnerHeard || !s.told.Ready):
		return "no partner has proved that this machine is on the clinic's LAN, so it carries nothing: if you know that it is there, run 'sudo qmesh failover --here' and restart the daemon"
	case s.deaf:
		return "nothing comes from the LAN: check this machine's cable and its switch"
	case !s.forwards:
		return "this machine does not forward packets: put net.ipv4.ip_forward=1 in /etc/sysctl.d/qmesh.conf, and run 'sudo sysctl --system'"
	case unsaved != nil:
		return fmt.Sprintf("a restart would lose what this machine knows of its pair, which cannot be saved: %v", unsaved)
	case s.partner == nil:
		return ""
	case !s.candidacy.partnerHeard:
		return s.partner.Name + " is not answering: check its power, its cable and its daemon"
	case s.candidacy.partner.Leads && s.candidacy.partner.Fit && !s.candidacy.own.Fit:
		return "this machine lacks a lease or a routed LAN that " + s.partner.Name + " has"
	case !s.told.Ready, s.candidacy.own.Leads && s.candidacy.own.Fit && !s.candidacy.partner.Fit:
		return s.partner.Name + " is not ready: run 'qmesh status' there"
	case s.lacksKeys():
		return s.partner.Name + " has yet to give this machine a key that the phones dial"
	case s.told.Port != s.cfg.Port:
		return fmt.Sprintf("%s listens on port %d and this device on %d, while a phone knows only one: give both the same --listen", s.partner.Name, s.told.Port, s.cfg.Port)
	}
	return ""
}
