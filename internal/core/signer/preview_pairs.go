package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// pairs says which gateways gain or lose a standby, or an address that they share with one.
func (p *previewer) pairs() {
	for _, gateway := range p.after.Routers() {
		standby, paired := p.after.Standby(gateway.Key)
		if !paired {
			continue
		}
		was, had := p.before.Standby(gateway.Key)
		if !had || was.Key != standby.Key {
			p.say("%s can then carry, and so read, all traffic of %s and of the phones behind %s", standby.Name, list(gateway.Routes), gateway.Name)
			p.say("%s will move between the two, so each needs another LAN address of its own, and must run 'qmesh failover'", list(gateway.Shared))
		}
		if old, _ := p.before.Member(gateway.Key); (!old.Equal(gateway) || !was.Equal(standby)) && min(gateway.Expires, standby.Expires) != 0 {
			p.say("WARNING: the subnets and phones behind %s lose their access with it and its standby, on %s", gateway.Name, max(gateway.Expires, standby.Expires))
		}
	}
	for _, gateway := range p.before.Routers() {
		p.formerPair(gateway)
	}
}

func (p *previewer) formerPair(old *roster.Member) {
	gateway, stays := p.after.Member(old.Key)
	if !stays {
		return
	}
	standby, had := p.before.Standby(old.Key)
	if _, has := p.after.Standby(old.Key); had && !has {
		p.say("WARNING: %s no longer stands by for %s", standby.Name, gateway.Name)
	}
	if lost := lists.Without(old.Shared, gateway.Shared); len(lost) > 0 {
		p.say("WARNING: %s gives up the shared address %s, by which its machines and phones may know it", gateway.Name, list(lost))
	}
}

// redials names the phones that stay behind their gateway, and are said to know it by its own key.
func (p *previewer) redials(edits []roster.MemberEdit) {
	var names []string
	for _, e := range edits {
		old, was := p.before.Member(e.Key)
		if m, is := p.after.Member(e.Key); was && is && m.Via == old.Via && !slices.Equal(m.Dials, old.Dials) {
			names = append(names, m.Name)
		}
	}
	if names != nil {
		p.say("WARNING: first give %s the settings from 'qmesh phone show', since a pair then drops any earlier gateway's key", some(names))
	}
}
