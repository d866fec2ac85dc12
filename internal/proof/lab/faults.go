package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// The packets or messages a second of a stolen and of a flooding device, unless a step says otherwise.
const (
	thiefRate = 2000
	floodRate = 1000
)

// thiefFlow names the flow of a stolen device.
const thiefFlow = "thief"

// Do carries out a step now, for this machine's devices, and returns when it is
// done. It takes no notice of the step's At, Each or For.
func (l *Lab) Do(ctx context.Context, s scenario.Step) error {
	l.mu.Lock()
	s, err := l.Plan.Resolve(s)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	do := l.do
	if s.Stolen {
		do = l.removeStolen
	}
	if err = do(ctx, s); errors.Is(err, ErrNotRun) {
		l.notRun(s, err)
	}
	return err
}

// removeStolen has a removal's devices send as thieves on each side of it, as a plan would.
func (l *Lab) removeStolen(ctx context.Context, s scenario.Step) error {
	for _, step := range []scenario.Step{{Do: scenario.Steal, On: s.On, Rate: s.Rate}, s} {
		if err := l.do(ctx, step); err != nil {
			return err
		}
		if err := wait.For(ctx, scenario.StolenFor); err != nil {
			return err
		}
	}
	return l.do(ctx, scenario.Step{Do: scenario.Behave, On: s.On, Stolen: true})
}

func (l *Lab) do(ctx context.Context, s scenario.Step) error {
	if s.Rewires() {
		return l.rewire(s)
	}
	switch s.Do {
	case scenario.Remove, scenario.Add, scenario.Approve, scenario.Change, scenario.DoubleSign, scenario.Command, scenario.BadInput, scenario.Sample:
		if l.replaying {
			return nil
		}
		return l.act(ctx, s)
	default:
		return each(l.local(s.On), func(n *node) error {
			return n.locked(func() error { return n.suffer(s) })
		})
	}
}

func (l *Lab) act(ctx context.Context, s scenario.Step) (err error) {
	if s.Signs() && l.options.Index != 0 || s.Do == scenario.Command && len(l.local(s.On)) == 0 {
		return nil
	}
	if s.Args, err = l.withIDs(ctx, s.Args); err != nil {
		return err
	}
	switch s.Do {
	case scenario.DoubleSign:
		return l.doubleSign(ctx, s.Admin, l.local(s.On))
	case scenario.BadInput:
		return each(l.local(s.On), func(n *node) error { return l.offerBadInput(ctx, n) })
	case scenario.Sample:
		if s.UplinkKB > 0 && l.options.Index == 0 {
			l.note(record.Event{Kind: record.Budgeted, Text: s.Label, Bytes: uint64(s.UplinkKB) * 1000})
		}
		if s.PeakMiB > 0 && l.options.Index == 0 {
			l.note(record.Event{Kind: record.Capped, Text: s.Label, Bytes: uint64(s.PeakMiB) << 20})
		}
		return errors.Join(l.enterPhase(s.Label), l.sample(l.local(s.On), s.Label, device.Query{}))
	case scenario.Command:
		return each(l.local(s.On), func(n *node) error {
			r := l.Run(ctx, Command{Device: n.Name, Admin: s.Admin, Args: s.Args})
			if s.Refused == "" {
				return r.Err()
			}
			if r.Exit == 0 || !strings.Contains(r.Stderr, "qmesh: "+s.Refused+":") {
				return fmt.Errorf("%v was not refused as %s: %s", s.Args, s.Refused, r.Stderr)
			}
			return nil
		})
	default:
		return l.sign(ctx, s)
	}
}

// rewire changes the network. Every machine does so, and the first records it.
func (l *Lab) rewire(s scenario.Step) error {
	fault := record.Fault{Verb: string(s.Do), On: s.On, Limits: record.Limits(s.Limits)}
	switch s.Do {
	case scenario.Partition:
		fault.Effect, fault.To, fault.OneWay = record.Cut, s.From, s.OneWay
	case scenario.Heal:
		fault.Effect = record.Healed
	case scenario.SetUplink:
		fault.Effect, fault.On = record.Degraded, l.wholeSites(s.On)
	case scenario.Renumber:
		fault.Effect, fault.On = record.Disturbed, l.wholeSites(s.On)
	default:
		fault.Effect = record.Disturbed
	}
	err := l.network.rewire(s)
	if err == nil && l.options.Index == 0 {
		l.note(record.Event{Kind: record.Faulted, Fault: &fault})
	}
	return err
}

// wholeSites returns every device at the sites of the named ones.
func (l *Lab) wholeSites(names []string) (all []string) {
	sites := l.Plan.SitesOf(names)
	for _, d := range l.Plan.Devices {
		if slices.Contains(sites, d.Site) {
			all = append(all, d.Name)
		}
	}
	return all
}

// fault records what is about to be done to the node.
func (n *node) fault(s scenario.Step, effect record.Effect) {
	n.lab.note(record.Event{Kind: record.Faulted, Fault: &record.Fault{Effect: effect, Verb: string(s.Do), On: []string{n.Name}, Skip: s.By, Limits: record.Limits(s.Limits)}})
}

// suffer carries out a step that concerns one device alone.
func (n *node) suffer(s scenario.Step) error {
	switch s.Do {
	case scenario.Start:
		return n.start()
	case scenario.Stop, scenario.Kill, scenario.Restart, scenario.Reboot:
		return n.end(s)
	case scenario.Pause, scenario.Suspend, scenario.Resume:
		return n.freeze(s)
	case scenario.Clock:
		n.fault(s, record.Stepped)
		switch wall := &n.settings.Clock.Wall; {
		case s.Year != 0:
			*wall = time.Until(time.Date(s.Year, time.January, 2, 0, 0, 0, 0, time.UTC))
		case s.By != 0:
			*wall += s.By
		default:
			*wall = 0
		}
		return n.apply()
	case scenario.Steal, scenario.Lie, scenario.Withhold, scenario.Flood, scenario.Behave, scenario.Stall, scenario.Forge, scenario.Stale, scenario.Replay:
		n.misbehave(s)
		return n.apply()
	case scenario.Trace:
		n.settings.Traced = true
		return n.apply()
	default:
		return n.harmDisk(s)
	}
}

func (n *node) end(s scenario.Step) error {
	n.fault(s, record.Down)
	if s.Do == scenario.Kill || s.Do == scenario.Restart {
		n.kill()
	} else if err := n.stop(); err != nil {
		return err
	}
	if s.Do == scenario.Reboot {
		n.reboot()
	}
	if s.Do == scenario.Restart || s.Do == scenario.Reboot {
		return n.start()
	}
	return nil
}

func (n *node) freeze(s scenario.Step) error {
	switch {
	case device.PauseSignal == nil:
		return fmt.Errorf("%w: this system cannot pause a process", ErrNotRun)
	case s.Do == scenario.Resume:
		n.fault(s, record.Resumed)
		return n.resume()
	case s.Do == scenario.Suspend:
		n.fault(s, record.Suspended)
		return n.suspend(s.By)
	default:
		n.fault(s, record.Paused)
		return n.pause()
	}
}

func (n *node) misbehave(s scenario.Step) {
	conduct, effect := &n.settings.Conduct, record.Misbehaving
	switch s.Do {
	case scenario.Steal:
		conduct.Stolen, effect = true, record.Stolen
		everyone, _ := n.lab.Plan.Select(scenario.All)
		victims := n.lab.Plan.Peers(n.Name, everyone, false)
		every := max(time.Duration(len(victims))*time.Second/time.Duration(cmp.Or(s.Rate, thiefRate)), 5*time.Millisecond)
		n.settings.Flows[thiefFlow] = scenario.Flow{Kind: scenario.Probes, From: n.Name, To: victims, Every: every, Size: 64}
	case scenario.Lie:
		conduct.Lie = true
	case scenario.Withhold:
		conduct.Withhold = true
	case scenario.Stall:
		conduct.Stall = true
	case scenario.Forge:
		conduct.Forge = true
	case scenario.Stale:
		conduct.Stale = true
	case scenario.Replay:
		conduct.Replay = true
	case scenario.Flood:
		conduct.Flood, effect = cmp.Or(s.Rate, floodRate), record.Flooding
	default:
		*conduct, effect = device.Conduct{Stolen: conduct.Stolen}, record.Behaving
		delete(n.settings.Flows, thiefFlow)
	}
	n.fault(s, effect)
}
