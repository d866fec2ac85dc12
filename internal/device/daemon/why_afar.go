package daemon

import (
	"context"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/diag"
)

// triableAfar reports whether the flow is one that another daemon would try for a support device.
func (g *diagnosis) triableAfar() bool {
	from, service := g.why.From, g.why.Service
	otherDaemon := !g.fromHere() && !from.Routed() && !from.Member.Phone()
	return otherDaemon && service.Proto == policy.TCP && service.Port != 0
}

// asksSource reports whether this device is to have the flow's source try it.
func (g *diagnosis) asksSource() bool {
	v := g.View()
	self, ok := v.Member(v.Self)
	return ok && v.Roster.Supports(self.Tags) && g.triableAfar()
}

const errUnanswered wire.Refusal = "unanswered"

func (g *diagnosis) tryAfar(ctx context.Context) (trial diag.Trial, tried bool) {
	trial, refusal, err := g.tunnel.Prober().TryAt(ctx, g.why.From.Member.Key, g.flow())
	if g.declined = refusal; err != nil {
		g.declined = errUnanswered
	}
	return trial, g.declined == ""
}

func (g *diagnosis) describeDeclined() {
	const topic = "trial"
	switch from, far := g.why.From, g.View().Roster.Label(g.why.Carriers[len(g.why.Carriers)-1]); g.declined {
	case errUnanswered:
		g.doubt(topic, "%s did not say whether it tried it: it may be off, or run an earlier release", from)
	case diag.ErrNoPermit:
		g.doubt(topic, "%s did not try it, since %s did not answer it: that may be off, out of its reach, or run an earlier release", from, far)
	case wire.ErrRateLimited:
		g.doubt(topic, "%s has tried too many connections lately; ask again in a few seconds", from)
	case diag.ErrTooManyServices:
		g.doubt(topic, "too many different ports have been tried at %s lately; ask again in a minute", far)
	case diag.ErrNotSupport:
		g.doubt(topic, "%s did not try it: by its log this device has no tag %s, or is shut out", from, roster.SupportTag)
	default:
		g.doubt(topic, "%s did not try it, since a gate refuses it as %.40q", from, g.declined)
	}
}
