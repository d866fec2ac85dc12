package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/api"
	"qmesh/internal/device/tunnel/diag"
)

// trialPatience allows for a lookup, a handshake and a connection over a satellite link.
const trialPatience = 5 * time.Second

// servicePatience is how long of that the service behind an exposed port is waited for.
const servicePatience = 2 * time.Second

// A diagnosis is an explanation in the making.
type diagnosis struct {
	*Daemon
	api.Explanation
	why policy.Explanation
	// declined is why the flow's source, when asked, did not try it.
	declined wire.Refusal
}

func (g *diagnosis) add(step api.Step, format string, args ...any) {
	step.Text = fmt.Sprintf(format, args...)
	g.Steps = append(g.Steps, step)
}

func (g *diagnosis) pass(topic, format string, args ...any) {
	g.add(api.Step{Topic: topic, OK: true}, format, args...)
}

func (g *diagnosis) doubt(topic, format string, args ...any) {
	g.add(api.Step{Topic: topic, OK: true, Unknown: true}, format, args...)
}

func (g *diagnosis) fail(topic, format string, args ...any) {
	g.add(api.Step{Topic: topic}, format, args...)
	g.Allowed, g.Reach = false, api.ReachBlocked
}

// gate returns the tunnel's, or a new one if the daemon is not running.
func (d *Daemon) gate() *policy.Gate {
	if d.tunnel == nil {
		return policy.NewGate()
	}
	return d.tunnel.Gate()
}

// explain checks a flow against the log and this device's lease.
func (d *Daemon) explain(q api.WhyQuery) *diagnosis {
	g := &diagnosis{Daemon: d, why: d.gate().Explain(d.View(), d.cfg.Clock.Now(), q.From, q.To, q.Proto, q.Port)}
	g.Allowed, g.Reach = true, api.ReachUnknown
	for _, step := range g.why.Steps {
		switch {
		case step.OK:
			g.pass(step.Topic, "%s", step.Text)
		case step.Topic == "lease" && d.tunnel == nil:
			g.fail(step.Topic, "%v", api.ErrNotRunning)
		default:
			g.fail(step.Topic, "%s", step.Text)
		}
	}
	return g
}

// checkEnd refuses a name that means nothing in the log, since "cannot reach" would answer a question that was not asked.
func (d *Daemon) checkEnd(name string) error {
	r := d.View().Roster
	_, host := policy.FindHost(r, name)
	_, notAddress := netip.ParseAddr(name)
	isKey := new(wire.Key).UnmarshalText([]byte(name)) == nil
	own := name == d.id.Name // which the log may not have yet
	if understood := host || notAddress == nil || isKey || own; understood || r.Len() == 0 {
		return nil
	}
	found := policy.Candidates(r, name)
	if _, one := policy.Identify(r, name); one || len(found) > 0 && found[0].Member == nil {
		return nil
	} else if len(found) > 1 {
		return policy.Ambiguous(name, found)
	}
	return errNoDevice(r, name)
}

// Why implements api.Service. Only a trial shows that a flow works. Short of
// that, it asks each daemon on the way what it knows against the flow.
func (d *Daemon) Why(ctx context.Context, q api.WhyQuery) (api.Explanation, error) {
	if err := cmp.Or(d.checkEnd(q.From), d.checkEnd(q.To)); err != nil {
		return api.Explanation{}, err
	}
	g := d.explain(q)
	switch {
	case !g.Allowed:
		g.describeOtherWays()
	case g.why.From.Member == g.why.To.Member:
		g.doubt("path", "that traffic does not cross the mesh")
	case d.tunnel == nil && g.why.Crosses(d.View().Self):
		g.fail("path", "%v", api.ErrNotRunning)
	case d.tunnel == nil:
		g.doubt("path", "%v", api.ErrNotRunning)
	default:
		g.investigate(ctx)
	}
	return g.Explanation, ctx.Err()
}

func (g *diagnosis) investigate(ctx context.Context) {
	patience := answerPatience
	if g.fromHere() {
		patience = trialPatience
	} else if g.asksSource() {
		patience = diag.TrialPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	findings := make([]*diag.Finding, len(g.why.Carriers))
	answering := make([]bool, len(g.why.Carriers))
	var asking sync.WaitGroup
	for i, key := range g.why.Carriers {
		asking.Go(func() { findings[i], answering[i] = g.consult(ctx, key) })
	}
	trial, tried := g.try(ctx)
	unserved := tried && trial == diag.Answered && g.unserved(ctx)
	if tried && trial == diag.Answered {
		cancel()
	}
	asking.Wait()
	for i, key := range g.why.Carriers {
		if worked := tried && trial == diag.Answered; worked && (g.fromHere() || i == 0) {
			g.describeWay(key, true)
		} else if !worked {
			g.describeWay(key, answering[i])
			g.describeFinding(key, findings[i])
			g.describeSkipped(key, findings[i], answering[i])
		}
	}
	switch last := findings[len(findings)-1]; {
	case !g.Allowed:
	case unserved:
		g.doubt("trial", "%s runs with --userspace and accepted a connection to %s, but the service behind its --expose has not answered", g.why.To, g.why.Service)
	case tried:
		g.describeTrial(trial, last != nil && last.Userspace)
	case g.declined != "":
		g.describeDeclined()
	default:
		g.describeNoTrial()
	}
}

// unserved asks the daemon that has accepted a connection whether it is still waiting for the service behind that port.
func (g *diagnosis) unserved(ctx context.Context) (waiting bool) {
	to := g.why.To
	if g.why.Service.Proto != policy.TCP || to.Routed() || to.Member.Phone() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, servicePatience)
	defer cancel()
	for {
		found, err := g.tunnel.Prober().Inquire(ctx, to.Member.Key, g.flow())
		if err != nil {
			return waiting
		}
		if waiting = found.Unserved; !waiting || wait.For(ctx, servicePatience/4) != nil {
			return waiting
		}
	}
}

func (g *diagnosis) flow() diag.Flow {
	return diag.Flow{From: g.why.Source.As4(), To: g.why.Target.As4(), Proto: g.why.Service.Proto, Port: g.why.Service.Port}
}

// consult returns a daemon's finding, or nil. One that gives none may still answer a ping.
func (g *diagnosis) consult(ctx context.Context, key wire.Key) (found *diag.Finding, answering bool) {
	flow := g.flow()
	if key == g.View().Self {
		return new(g.tunnel.Prober().Inspect(flow)), true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pinged := make(chan []wire.Key, 1)
	go func() {
		answered, _ := g.Answering(ctx, []wire.Key{key}) // it fails only with ctx or the daemon
		pinged <- answered
	}()
	if finding, err := g.tunnel.Prober().Inquire(ctx, key, flow); err == nil {
		return &finding, true
	}
	return nil, len(<-pinged) > 0
}

func (g *diagnosis) fromHere() bool {
	return g.why.From.Member.Key == g.View().Self && !g.why.From.Routed()
}

// try opens the flow if it draws an answer: TCP to a port, or else an echo from here, if the rules allow one.
func (g *diagnosis) try(ctx context.Context) (trial diag.Trial, tried bool) {
	to, service := g.why.Target, g.why.Service
	_, echoes := policy.Allows(g.View(), g.cfg.Clock.Now(), g.why.From, g.why.To, policy.Service{Proto: policy.ICMP})
	switch {
	case g.asksSource():
		return g.tryAfar(ctx)
	case !g.fromHere():
	case service.Proto == policy.TCP && service.Port != 0:
		return g.tunnel.Prober().TryConnect(ctx, netip.AddrPortFrom(to, service.Port)), true
	case echoes && (service.Proto == 0 || service.Proto == policy.ICMP):
		return g.tunnel.Prober().TryEcho(ctx, to), true
	}
	return trial, false
}
