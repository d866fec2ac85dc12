package daemon

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/device/tunnel/diag"
)

func (g *diagnosis) describeWay(key wire.Key, answering bool) {
	v := g.View()
	switch name := v.Roster.Label(key); {
	case key == v.Self:
	case answering:
		g.pass("path", "%s answers: %s", name, g.describeRoute(key))
	case len(g.mesh.Peers()) == 0:
		g.silence("%s does not answer, and nor does any other device; this machine may be offline", name)
	default:
		g.silence("%s does not answer by any path; it may be off, or cut off", name)
	}
}

// describeOtherWays follows a refusal, which does not settle a flow that may never meet that check.
func (g *diagnosis) describeOtherWays() {
	if g.why.ByLAN {
		g.Reach = api.ReachUnknown
	}
	routed := g.why.Target.IsValid() && g.why.To.Routed()
	if routed && g.tunnel != nil && g.fromHere() && g.tunnel.Prober().Diverts(g.why.Target) {
		g.Reach = api.ReachUnknown
		g.doubt("path", "this machine sends packets for %s to a local network, where no rule applies, so whatever has that address there may answer", g.why.Target)
	}
}

// silence says nothing of a flow between two others, which may be cut off together.
func (g *diagnosis) silence(format, name string) {
	if g.why.Crosses(g.View().Self) {
		g.fail("path", format, name)
	} else {
		g.doubt("path", format, name)
	}
}

func (g *diagnosis) describeFinding(key wire.Key, found *diag.Finding) {
	if found == nil {
		return
	}
	v := g.View()
	name := v.Roster.Label(key)
	switch found.Refusal {
	case "":
	case policy.ErrLapsed:
		g.fail("lease", "%s has no lease, so it keeps only tunnels between a voucher and the members of its networks, and forwards nothing", name)
	default:
		g.fail("rule", "the gate of %s refuses it as %.40q; its log is at entry %d, and this device's at %d", name, found.Refusal, found.Position, v.Position)
	}
	for _, phone := range found.Absent {
		g.fail("path", "%s has no tunnel to %s: it is off or offline, or its WireGuard app is not connected", v.Roster.Label(phone), name)
	}
	for _, text := range found.Obstacles {
		g.fail("host", "on %s: %s", name, text)
	}
	for _, text := range found.Suspected {
		g.doubt("host", "on %s: %s", name, text)
	}
}

// describeSkipped names the checks that a daemon which answers has not made for this device.
func (g *diagnosis) describeSkipped(key wire.Key, found *diag.Finding, answering bool) {
	v := g.View()
	self, admitted := v.Member(v.Self)
	other, member := v.Member(key)
	isSource := g.why.Carriers[0] == v.Self && g.why.Service.Proto != 0
	switch {
	case !admitted || !member || !answering:
	case found == nil:
		g.doubt("host", "%s gave no account of itself, so its lease, its gate and its machine were not checked", other.Name)
	case found.Refusal == "" && !self.Shares(other) && !isSource:
		g.doubt("host", "the firewall and forwarding of %s were not checked: it describes its machine only to its own networks, and to a source that names a port", other.Name)
	}
}

func (g *diagnosis) describeTrial(trial diag.Trial, userspace bool) {
	const topic = "trial"
	to, service := g.why.To, g.why.Service
	connecting, here := service.Proto == policy.TCP, "this machine"
	if !g.fromHere() {
		here = g.why.From.String()
	}
	switch {
	case trial == diag.Answered && connecting:
		g.Reach = api.ReachSeen
		g.pass(topic, "%s accepted a connection to %s", to, service)
	case trial == diag.Answered:
		g.Reach = api.ReachSeen
		g.pass(topic, "%s answered an echo", to)
	case trial == diag.Refused && userspace && to.Routed(): // such a gateway answers in the machine's name
		g.fail(topic, "%s could not connect to %s: it is off, or nothing listens on %s", to.Member.Name, to.Hosts.Addr(), service)
	case trial == diag.Refused && userspace && !to.Member.Phone():
		g.Reach = api.ReachClosed
		g.pass(topic, "%s runs with --userspace, and has no --expose for %s, or the service behind that is down", to, service)
	case trial == diag.Refused:
		g.Reach = api.ReachClosed
		g.pass(topic, "%s refused the connection: nothing listens on %s, or its firewall rejects it", to, service)
	case trial == diag.Diverted && to.Routed():
		g.doubt(topic, "%s sends packets for %s to a local network, not through the mesh, so whatever has that address there answers", here, g.why.Target)
	case trial == diag.Diverted:
		g.fail("host", "%s sends packets for %s elsewhere than into the tunnel; see 'qmesh status', and check %[1]s's routing table", here, to.Hosts.Addr())
	case trial == diag.Stopped:
		g.fail("host", "%s's own firewall or routes stop the traffic between its programs and the tunnel", here)
	case trial == diag.Unproven:
		g.doubt(topic, "%s answers the daemon's echo, but this machine's firewall was not tried; name a TCP port", to)
	case !connecting:
		g.doubt(topic, "%s does not answer an echo, though many machines never do; name a TCP port", to)
	case userspace && !to.Routed() && !to.Member.Phone():
		g.fail(topic, "%s runs with --userspace, and the service behind its --expose for %s has not answered", to, service)
	case to.Routed():
		g.fail(topic, "%s takes no connection: it is off, has no route back to the mesh, or a firewall there or on %s stops %s", to, to.Member.Name, service)
	default:
		g.fail(topic, "%s takes no connection: most likely its firewall stops %s", to, service)
	}
}

func (g *diagnosis) describeNoTrial() {
	const topic = "trial"
	switch from := g.why.From; {
	case from.Routed() || from.Member.Phone():
		g.doubt(topic, "nothing is certain to be in the way, but only %s itself can try it", from)
	case g.triableAfar():
		g.doubt(topic, "nothing is certain to be in the way; to try it, run this on %s, or on a device that is tagged %s", from, roster.SupportTag)
	case !g.fromHere():
		g.doubt(topic, "nothing is certain to be in the way; to try it, run this on %s", from)
	case g.why.Service.Proto == policy.UDP:
		g.doubt(topic, "nothing is certain to be in the way, but a UDP service answers only its own protocol")
	default:
		g.doubt(topic, "the rules allow no echo; name a TCP port to try it")
	}
}
