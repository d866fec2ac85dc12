package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// endPatience is how long a whole mesh gets, at the end of a run, to finish what it was doing.
const endPatience = 10 * time.Second

// maxInspected bounds the databases that a machine reads at the end. With other machines waiting, it begins none after inspectFor.
const maxInspected, inspectFor = 100, 2 * time.Second

// End stops the traffic, takes the last samples, and returns this machine's record.
func (l *Lab) End(ctx context.Context) (*record.Record, error) {
	l.quieten(ctx)
	return l.conclude(ctx)
}

// quieten is the part of End for which this machine's daemons need those of the others.
func (l *Lab) quieten(ctx context.Context) {
	if everyone, _ := l.Plan.Select(scenario.All); l.network.whole() {
		_ = l.Settle(ctx, endPatience, everyone) // whether it should have is for the checker to say
	}
	l.note(record.Event{Kind: record.Ended})
}

func (l *Lab) conclude(ctx context.Context) (*record.Record, error) {
	among := l.changed()
	err := errors.Join(l.enterPhase(LastPhase), l.stopFlows())
	var listErr error
	var listing sync.WaitGroup
	listing.Go(func() { listErr = l.listLog(ctx) })
	err = errors.Join(err, l.sample(l.nodes, record.Final, device.Query{Members: true, Among: among}))
	l.options.Progress("the last samples are taken")
	err = errors.Join(err, l.inspect(ctx, among))
	listing.Wait()
	l.options.Progress("the databases and the log are read")
	err = errors.Join(err, listErr)
	if err != nil { // the rest of the record is still worth judging
		l.note(record.Event{Kind: record.Failed, Text: fmt.Sprintf("ending the run on machine %d: %v", l.options.Index, err)})
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return l.Record()
}

// changed returns, in order, the devices that the run may have added or removed.
func (l *Lab) changed() []string {
	l.mu.Lock()
	names := slices.Clone(l.removing)
	l.mu.Unlock()
	for _, d := range l.Plan.Devices {
		if d.Joining || l.lent.Load() {
			names = append(names, d.Name)
		}
	}
	for _, s := range l.Plan.Steps {
		if s.Signs() {
			names = append(names, s.On...)
		}
	}
	slices.Sort(names)
	return names
}

// connected calls f with the local API of a state directory.
func connected(dir string, f func(api.Service) error) error {
	service, err := daemon.Connect(dir)
	if err != nil {
		return err
	}
	defer service.Close()
	return f(service)
}

// outlook returns what a member's status says of the organisation, and at which position.
func (n *node) outlook(ctx context.Context) (outlook *record.Outlook, position uint64, err error) {
	err = connected(n.state(), func(service api.Service) error {
		s, err := service.Status(ctx)
		if err != nil || !s.Member {
			return cmp.Or(err, errors.New(n.Name+" is no member"))
		}
		t := s.Thresholds
		outlook, position = &record.Outlook{
			Admins: slices.Sorted(slices.Values(s.Admins)), K: t.K, V: t.V, M: t.M, Q: t.Q, Voucher: s.Voucher,
			Lease: time.Duration(s.LeaseLength * float64(time.Second)).Round(time.Millisecond), Networks: slices.Sorted(slices.Values(s.Networks)),
		}, s.Position
		return nil
	})
	return outlook, position, err
}

// inspect records what is on the disks of devices from all over the plan, without asking their daemons.
func (l *Lab) inspect(ctx context.Context, among []string) error {
	var nodes []*node
	for i := 0; i < len(l.nodes); i += (len(l.nodes) + maxInspected - 1) / maxInspected {
		nodes = append(nodes, l.nodes[i])
	}
	began := time.Now()
	return eachOf(nodes, runtime.NumCPU(), func(n *node) error {
		if len(l.options.Machines) > 1 && time.Since(began) > inspectFor {
			return nil
		}
		if program := n.program.Load(); program != nil && *program != "" {
			return nil // this build may be unable to read another's disk
		}
		dir, err := os.MkdirTemp(l.options.State, "copy")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		e := record.Event{At: record.Now(), Kind: record.Inspected, Device: n.Name, Sample: new(record.Sample)}
		err = n.locked(func() error { return n.snapshot(filepath.Join(dir, store.DatabaseFile)) })
		if errors.Is(err, fs.ErrNotExist) {
			return nil // it has not run since it joined, or since its disk was emptied
		}
		if err := errors.Join(err, copyFile(filepath.Join(dir, store.IdentityFile), filepath.Join(n.state(), store.IdentityFile))); err != nil {
			return err
		}
		if err := connected(dir, func(service api.Service) error { return read(ctx, service, among, e.Sample) }); err != nil {
			e.Text = err.Error()
		}
		l.note(e)
		return nil
	})
}

func read(ctx context.Context, service api.Service, among []string, into *record.Sample) error {
	status, statusErr := service.Status(ctx)
	into.Position, into.Head = status.Position, status.Head.String()
	return errors.Join(statusErr, device.ReadMembers(ctx, service, among, into))
}

// listLog records the entries that the run added, from a device that has them all if there is one.
func (l *Lab) listLog(ctx context.Context) error {
	var mu sync.Mutex
	var top uint64
	positions := map[*node]uint64{}
	_ = each(l.nodes, func(n *node) error {
		s, _ := n.sample(device.Query{}) // one that doesn't run counts as having nothing
		mu.Lock()
		defer mu.Unlock()
		positions[n], top = s.Position, max(top, s.Position)
		return nil
	})
	var listed []record.Event
	for _, n := range slices.Concat(l.where(func(n *node) bool { return n.Voucher }), l.nodes) {
		if positions[n] < top || l.org.position+uint64(len(listed)) >= top {
			continue
		}
		entries, err := n.list(ctx, l.org.position+1)
		if err != nil {
			return err
		}
		if len(entries) > len(listed) {
			listed = entries
		}
	}
	for _, e := range listed {
		l.note(e)
	}
	return nil
}

func (n *node) list(ctx context.Context, from uint64) (listed []record.Event, err error) {
	err = connected(n.state(), func(service api.Service) error {
		entries, err := service.Log(ctx, api.LogQuery{From: from})
		for _, entry := range entries {
			e := record.Event{Kind: record.Listed, Device: n.Name, Position: entry.Position, Hash: entry.Hash.String(), Removes: map[string][]string{}}
			e.Bases, e.Follows = map[string]uint64{}, map[string][]string{}
			e.Cancels = map[string]string{}
			for _, change := range entry.Changes {
				if id, ok := strings.CutPrefix(strings.Join(change.Text, ""), "cancel change "); ok {
					e.Cancels[change.ID.String()], _, _ = strings.Cut(id, ",")
				}
				e.Bases[change.ID.String()] = change.Base
				for _, id := range change.Follows {
					e.Follows[change.ID.String()] = append(e.Follows[change.ID.String()], id.String())
				}
				if len(change.Text) == 1 && strings.HasPrefix(change.Text[0], "seat ") {
					e.Seats = change.ID.String()
				}
				if len(change.Text) == 1 && strings.HasPrefix(change.Text[0], "close the former admins' authority") {
					e.Closes = append(e.Closes, change.ID.String())
				}
				e.Names, e.Removes[change.ID.String()] = append(e.Names, change.ID.String()), change.Removed
			}
			listed = append(listed, e)
		}
		return err
	})
	return listed, err
}
