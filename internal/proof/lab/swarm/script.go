//go:build linux

package swarm

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/board"
)

// removals returns the plan's, in the order in which they are decided.
func removals(plan *scenario.Plan) []scenario.Step {
	steps := lists.Filter(plan.Steps, func(s scenario.Step) bool { return s.Do == scenario.Remove })
	decided := func(s scenario.Step) time.Duration { _, at := deciding(plan, s); return at }
	slices.SortStableFunc(steps, func(a, b scenario.Step) int { return cmp.Compare(decided(a), decided(b)) })
	return steps
}

// sign makes each removal the next entry of the log.
func sign(plan *scenario.Plan, org *chaintest.Org) (signed []board.Removal) {
	for _, s := range removals(plan) {
		names := slices.Concat(s.On, plan.LoggedIn(s))
		keys := lists.Filter(lists.Map(names, org.Key), func(key wire.Key) bool { _, member := org.Head.Roster.Member(key); return member })
		entry := chaintest.Child(org.Head, org.Change(roster.Change{Remove: lists.SortedSet(keys)}))
		_, at := deciding(plan, s)
		signed = append(signed, board.Removal{At: at, Desk: desk(plan, s).Index, Keys: entry.Removes, Bundle: org.VoteAndOrder(entry, org.Quorum(entry)...).Encode()})
		org.Accept(entry)
	}
	return signed
}

func partFile(dir string, part *board.Part) string {
	return filepath.Join(dir, fmt.Sprint("part", part.Index))
}

// write completes the parts, and saves them in dir.
func (c *cast) write(dir string, stage *lab.Stage, boardFile string, memory uint64) error {
	org := stage.Org
	play := board.Play{
		Board: boardFile, Network: stage.Network, Seed: c.plan.Seed, Log: org.Scope.Log, Position: org.Head.Header.Position,
		Heap:       memory / 2 / uint64(max(c.packs, 1)), // the rest is for stacks and hubs
		DeviceDisk: filepath.Join(dir, "device-disk"), VoucherDisk: filepath.Join(dir, "voucher-disk"),
	}
	err := errors.Join(
		board.Save(play.DeviceDisk, org.Disk(org.Key("any device"), org.Checkpoint())),
		board.Save(play.VoucherDisk, org.Disk(org.Head.Roster.Authority().Vouchers[0], org.History())))
	if err != nil {
		return err
	}
	play.Removals = sign(c.plan, org)
	var writing errgroup.Group
	for _, part := range c.parts {
		writing.Go(func() error {
			part.Play = play
			if part.Index >= c.packs {
				part.State = stage.StateDir(&c.plan.Devices[part.Devices[0].Index])
				return board.Save(partFile(dir, part), part)
			}
			invite(part.Devices, c.plan, stage)
			return board.Save(partFile(dir, part), part)
		})
	}
	return writing.Wait()
}

// invite makes one invitation for each site's packed devices.
func invite(devices []board.Device, plan *scenario.Plan, stage *lab.Stage) {
	for i := range devices {
		if d := &plan.Devices[devices[i].Index]; i > 0 && d.Site == plan.Devices[devices[i-1].Index].Site {
			devices[i].Invitation = devices[i-1].Invitation
		} else {
			devices[i].Invitation = stage.Invitation(d)
		}
	}
}
