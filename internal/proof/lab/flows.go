package lab

import (
	"errors"
	"fmt"
	"time"

	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// startFlows starts the scenario's traffic.
func (l *Lab) startFlows() error {
	flows := map[string][]scenario.Flow{}
	for _, flow := range l.Plan.Flows {
		flows[flow.From] = append(flows[flow.From], flow)
	}
	return each(l.where(func(n *node) bool { return len(flows[n.Name]) > 0 }), func(n *node) error {
		return n.locked(func() error {
			for i, flow := range flows[n.Name] {
				n.settings.Flows[fmt.Sprint("planned ", i)] = flow
			}
			return n.apply()
		})
	})
}

func (l *Lab) stopFlows() error {
	return each(l.nodes, func(n *node) error {
		return n.locked(func() error {
			clear(n.settings.Flows)
			return n.apply()
		})
	})
}

// Send starts one more flow, which outlasts restarts of its sender.
func (l *Lab) Send(flow scenario.Flow) (stop func() error, err error) {
	flow, flowErr := flow.WithDefaults()
	n, nodeErr := l.node(flow.From)
	to, toErr := l.Plan.Select(flow.To...)
	if err := errors.Join(flowErr, nodeErr, toErr); err != nil {
		return nil, err
	}
	flow.To = to
	l.mu.Lock()
	l.flows++
	name := fmt.Sprint("extra ", l.flows)
	l.mu.Unlock()
	stop = func() error {
		return n.locked(func() error {
			delete(n.settings.Flows, name)
			return n.apply()
		})
	}
	return stop, n.locked(func() error {
		n.settings.Flows[name] = flow
		return n.apply()
	})
}

// Reach makes one small, hash-checked TCP exchange through the mesh.
func (l *Lab) Reach(from, to string, patience time.Duration) error {
	n, err := l.node(from)
	if err != nil {
		return err
	}
	p := n.live.Load()
	if p == nil {
		return fmt.Errorf("%s: %w", from, errNotRunning)
	}
	var result record.Transfer
	switch err := p.callWithin(3*patience+callPatience, "Transfer", device.Request{To: to, Patience: patience}, &result); {
	case err != nil:
		return err
	case result.Error != "":
		return fmt.Errorf("%s to %s: %s", from, to, result.Error)
	case result.Got != result.Want:
		return fmt.Errorf("%s to %s: the bytes arrived changed", from, to)
	}
	return nil
}
