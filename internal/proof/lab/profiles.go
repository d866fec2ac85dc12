package lab

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"

	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// ProfileVariable gives a daemon the start of the names of its profiles. It begins
// new ones whenever the text of PhaseFile, in the same directory, changes, until that is LastPhase.
const (
	ProfileVariable = "QMESH_LAB_PROFILE"
	PhaseFile       = "phase"
	LastPhase       = record.Final
)

const profileDir = "profiles"

// firstSteps is the phase until the first sample.
const firstSteps = "steps"

func roleOf(plan *scenario.Plan, d *scenario.Device) record.Role {
	switch {
	case plan.IsHub(d):
		return record.Hub
	case d.Voucher:
		return record.Gateway
	case plan.IsDesk(d):
		return record.Desk
	case d.Cores > 0:
		return record.Server
	case plan.Sites[d.Site].NoGateway:
		return record.Roamer
	}
	return record.Laptop
}

func (n *node) role() record.Role { return roleOf(n.lab.Plan, n.Device) }

// chooseProfiled picks a daemon of each role, and prefers one with more cores.
func (l *Lab) chooseProfiled() error {
	if !l.options.Profile {
		return nil
	}
	nodes, chosen := slices.Clone(l.nodes), map[record.Role]bool{}
	rand.New(rand.NewPCG(l.Plan.Seed, 0)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(b.Cores, a.Cores) })
	for _, n := range nodes {
		n.profiled, chosen[n.role()] = !chosen[n.role()], true
	}
	return cmp.Or(os.MkdirAll(l.path(profileDir), 0o700), l.enterPhase("start"))
}

func (n *node) profiles() string { return n.lab.path(profileDir, string(n.role())+"."+n.Name) }

func (l *Lab) enterPhase(name string) error {
	if !l.options.Profile {
		return nil
	}
	return os.WriteFile(l.path(profileDir, PhaseFile), []byte(name), 0o600)
}
