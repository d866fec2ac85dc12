package reach

import (
	"slices"
	"testing"

	"qmesh/internal/network/overlay"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// needs requires a seed that misses a check with a weakness, and passes it without.
func needs(t *testing.T, check Check, fault string, w weakness) {
	t.Helper()
	t.Parallel()
	sound := Options{Size: Tiny, Fault: fault, Design: Shipped}
	weak := sound
	weak.Design.Start = w.start
	for seed := range uint64(300) {
		if r := Run(seed, weak); r.Misses[check] != "" && Run(seed, sound).Misses[check] == "" {
			t.Logf("seed %d: %s", seed, r.Misses[check])
			return
		}
	}
	t.Errorf("no seed misses %s", check)
}

func TestEachRuleIsNeeded(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for rule, spoil := range map[string]func(*overlay.Send) bool{
		"asking needs no link": func(s *overlay.Send) bool { return s.Way == overlay.Routed },
		"an ask races TCP": func(s *overlay.Send) bool {
			s.Way = min(s.Way, overlay.Direct)
			return true
		},
		"a part that is cut off says so": func(s *overlay.Send) bool {
			s.Message.Silent, s.Message.Flags = nil, s.Message.Flags&^overlay.Lost
			return true
		},
	} {
		t.Run(rule, func(t *testing.T) { needs(t, CutOff, "", weakness{spoil: spoil}) })
	}
}

// troubled reports whether the device misses a peer, after the start.
func troubled(d *stack) bool { return d.now() > warmUp && len(d.chosen.Silent) > 0 }

// insist answers silence by sending everything many times over.
func insist(d *stack, e *route.Effects) {
	if troubled(d) {
		e.Sends = slices.Repeat(e.Sends, 20)
	}
}

// grudge goes on repeating its checks after the silence has ended.
func grudge(d *stack, e *route.Effects) {
	if troubled(d) {
		d.meddle = func(_ *stack, e *route.Effects) {
			checks := slices.DeleteFunc(slices.Clone(e.Sends), func(s route.Send) bool { return purposeOfPacket(&s.Packet) != Checks })
			e.Sends = append(e.Sends, slices.Repeat(checks, 8)...)
		}
	}
}

// redial answers silence with a new connection for each packet.
func redial(d *stack, e *route.Effects) {
	for i := 0; troubled(d) && i < len(e.Sends); i++ {
		d.Host.Dial(d.Contacts[0].Host.Endpoint(simnet.Port))
	}
}

// forsake sends nothing for one purpose after the start.
func forsake(p Purpose) func(*stack, *route.Effects) {
	return func(d *stack, e *route.Effects) {
		e.Sends = slices.DeleteFunc(e.Sends, func(s route.Send) bool { return d.now() > warmUp && purposeOfPacket(&s.Packet) == p })
	}
}

func TestEachCheckCanFail(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for _, c := range []struct {
		check  Check
		fault  string
		meddle func(*stack, *route.Effects)
	}{
		{Recovery, "hubs stall", grudge},
		{SiteLoad, "hubs stall", insist},
		{HubLoad, "gateways die", insist},
		{NATEntries, "partition", redial},
		{Leased, "sites reboot", forsake(Leases)},
		{Sealed, "hubs stall", forsake(Seals)},
		{NoCrash, "hubs stall", func(*stack, *route.Effects) { panic("broken") }},
	} {
		t.Run(string(c.check), func(t *testing.T) { needs(t, c.check, c.fault, weakness{meddle: c.meddle}) })
	}
}
