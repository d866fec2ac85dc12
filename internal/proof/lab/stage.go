package lab

import (
	"errors"
	"os"
	"slices"
	"sync"

	"qmesh/internal/base/store"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/wan"
)

// A Stage is a scenario's network and log, for a caller that runs the devices itself.
type Stage struct {
	// Org holds the log, and Network is the directory to attach to.
	Org     *chaintest.Org
	Network string

	lab *Lab
}

// NewStage also writes a state directory, under dir, for each of the hosts that is not packed.
func NewStage(plan *scenario.Plan, hosts []wan.Host, dir string) (_ *Stage, err error) {
	l := &Lab{Plan: plan, options: Options{State: dir}, hosting: slices.Repeat([][]int{{0}}, len(plan.Sites)), byName: map[string]*node{}}
	l.hubs = sync.OnceValue(l.findHubs)
	for i, host := range hosts {
		if !host.Packed {
			n := newNode(l, &plan.Devices[i])
			l.nodes, l.byName[n.Name] = append(l.nodes, n), n
		}
	}
	if l.network, err = l.networkOf(hosts); err != nil {
		return nil, err
	}
	if err = l.makeHistory(l.ListedHubs(), true); err == nil {
		err = each(l.nodes, func(n *node) error { return errors.Join(os.MkdirAll(n.home(), 0o700), l.install(n)) })
	}
	if err != nil {
		return nil, errors.Join(err, l.network.close())
	}
	return &Stage{Org: l.org.Org, Network: l.network.dir, lab: l}, nil
}

// Invitation returns the one that a device joined by.
func (s *Stage) Invitation(d *scenario.Device) store.Invitation { return s.lab.invitation(d) }

// StateDir returns the state directory of a device that is not packed.
func (s *Stage) StateDir(d *scenario.Device) string { return s.lab.byName[d.Name].state() }

// Rewire carries out a step that changes the network.
func (s *Stage) Rewire(step scenario.Step) error { return s.lab.network.rewire(step) }

// Close removes the network.
func (s *Stage) Close() error { return s.lab.network.close() }
