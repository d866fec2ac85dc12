package lab

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/roster"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/floor"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// benchmarkSite is the size of a site in the cut-off benchmark.
const benchmarkSite = 70

// A Benchmark is the shape of one measurement of the cut-off time.
type Benchmark struct {
	Daemons, Removals int
	// Rate is the stolen device's packets a second, or 0 for the default.
	Rate int
	Seed uint64
}

// CutOff measures the cut-off time on one flat network at production timers,
// and the floor before and after, while no daemon runs. It starts with half the
// removals more than Daemons, so that Daemons is the mean.
func CutOff(ctx context.Context, b Benchmark, o Options) (*record.Record, check.Report, error) {
	plan, sites, err := b.plan()
	if err != nil {
		return nil, check.Report{}, err
	}
	shape := floor.Config{Sites: sites, Quorum: plan.Quorum, Rounds: (b.Removals + 1) / 2, Process: func() *exec.Cmd { return self(floorRole) }}
	before, err := floor.Measure(shape)
	if err != nil {
		return nil, check.Report{}, err
	}
	var timed laps
	r, err := removeAll(ctx, plan, o, &timed)
	if err != nil {
		return nil, check.Report{}, err
	}
	after, err := floor.Measure(shape)
	report := check.Check(r)
	report.Floor, report.DeviceLaps, report.GatewayLaps = append(before, after...), timed.devices, timed.gateways
	return r, report, err
}

// plan returns the scenario, whose steps only name the devices to steal, and the sizes of the floor's sites.
func (b Benchmark) plan() (*scenario.Plan, []int, error) {
	if b.Removals < 1 || b.Daemons < b.Removals+4 || b.Daemons > scenario.MaxDevices {
		return nil, nil, errors.New("the benchmark needs at least one removal, and four more daemons than removals")
	}
	s := scenario.Scenario{Name: fmt.Sprint("cut-off-", b.Daemons), Seed: b.Seed, Lease: roster.DefaultLease}
	var sizes []int
	for left := b.Daemons; left > 0; left -= benchmarkSite {
		sizes = append(sizes, min(left, benchmarkSite))
		s.Sites = append(s.Sites, scenario.Site{Name: fmt.Sprint("clinic", len(sizes)), Devices: min(left, benchmarkSite), Networks: []string{"flat"}})
	}
	for i := range b.Removals / 2 {
		s.Sites[i%len(s.Sites)].Devices++
	}
	s.Steps = []scenario.Step{{Do: scenario.Remove, On: scenario.Selector{scenario.Laptops}, Pick: b.Removals, Rate: b.Rate}}
	plan, err := s.Plan()
	return plan, sizes, err
}

func removeAll(ctx context.Context, plan *scenario.Plan, o Options, timed *laps) (r *record.Record, err error) {
	l, err := Start(ctx, plan, o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	if err := wait.For(ctx, 3*time.Second); err != nil { // the last links come up
		return nil, err
	}
	if err := l.Do(ctx, scenario.Step{Do: scenario.Sample, Label: "removals"}); err != nil {
		return nil, err
	}
	if err := timed.read(l); err != nil {
		return nil, err
	}
	for i, thief := range plan.Steps[0].On {
		l.options.Progress("removal %d: %s", i+1, thief)
		if err := l.stealAndRemove(ctx, thief, i); err != nil {
			return nil, err
		}
	}
	if err := timed.read(l); err != nil {
		return nil, err
	}
	return l.End(ctx)
}

// laps holds what the daemons' stopwatches have timed.
type laps struct{ devices, gateways []check.Lap }

// read starts the stopwatches, if they are not running.
func (t *laps) read(l *Lab) error {
	gateways, _ := l.Plan.Select(scenario.Vouchers)
	for _, n := range l.where(func(n *node) bool { return n.live.Load() != nil }) {
		var timed []check.Lap
		if err := n.call("Laps", device.None{}, &timed); err != nil {
			return err
		}
		if slices.Contains(gateways, n.Name) {
			t.gateways = append(t.gateways, timed...)
		} else {
			t.devices = append(t.devices, timed...)
		}
	}
	return nil
}

// stealAndRemove leaves the daemons alone around the last signature, so that
// only the thief's packets and the product's own work fall in the measurement.
func (l *Lab) stealAndRemove(ctx context.Context, thief string, round int) error {
	on := scenario.Selector{thief}
	if err := l.Do(ctx, scenario.Step{Do: scenario.Steal, On: on, Rate: l.Plan.Steps[0].Rate}); err != nil {
		return err
	}
	victims := l.where(func(n *node) bool { return n.Name != thief && n.live.Load() != nil })
	err := Poll(ctx, 30*time.Second, func() bool {
		victims = slices.DeleteFunc(victims, func(n *node) bool { return n.call("Hears", thief, nil) == nil })
		return len(victims) == 0
	})
	if err != nil {
		return fmt.Errorf("the run is void: the packets of %s don't reach %d devices, such as %s: %w", thief, len(victims), victims[0].Name, err)
	}
	removal := scenario.Step{Do: scenario.Remove, On: on}
	for i := range l.Plan.Quorum {
		removal.Approvals = append(removal.Approvals, scenario.Approval{Admin: scenario.Admin((round + i) % l.Plan.Admins)})
	}
	removal.Approvals[l.Plan.Quorum-1].After = time.Second
	if err := l.Do(ctx, removal); err != nil {
		return err
	}
	everyone, _ := l.Plan.Select(scenario.All)
	if err := errors.Join(wait.For(ctx, time.Second), l.Settle(ctx, time.Minute, everyone)); err != nil {
		return err
	}
	return l.Do(ctx, scenario.Step{Do: scenario.Kill, On: on})
}
