package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/staff"
)

const leaversReason = "the owner has left, by the staff directory"

// removable returns a check that says why the delegate must not remove a leaver's device.
func (y *staffSync) removable(ctx context.Context) (func(*roster.Member) error, error) {
	status, err := y.svc.Status(ctx)
	if err != nil {
		return nil, err
	}
	changes, err := y.coming(ctx)
	if err != nil {
		return nil, err
	}
	r, handovers := y.ledger.Roster(), map[wire.Key]staff.Handover{}
	for _, c := range changes {
		for _, e := range r.Forward(&c).Edit {
			if m, ok := r.Member(e.Key); ok && e.Owner != nil && !strings.EqualFold(*e.Owner, m.Owner) {
				handovers[e.Key] = staff.Handover{To: *e.Owner, MayLapse: c.Warrant != nil}
			}
		}
	}
	g, ok := y.view.Delegation()
	if !ok {
		return nil, y.checkAdmin()
	}
	return func(m *roster.Member) error {
		if handover, waits := handovers[m.Key]; waits {
			return handover
		} else if m.Key == status.Key {
			return errors.New("this sync runs on it")
		}
		if err := r.CheckRemoval(g, m); err != nil {
			return errors.New(strings.TrimPrefix(err.Error(), roster.ErrUndelegated.Error()+": "))
		}
		return nil
	}, nil
}

// carryOut saves the plan's memory before it asks for anything, so that the next run finishes one that was cut short.
func (y *staffSync) carryOut(ctx context.Context, p staff.Plan) error {
	if err := y.withdraw(ctx, p); err != nil {
		return err
	}
	if p.Memory.Withdrawn = y.memory.Withdrawn; len(p.Remove) > 0 {
		if err := y.confirm(ctx, "Ask the admins' agents to remove "+count(len(p.Remove), "device")+"?"); err != nil {
			y.declined = true
			return err
		}
	}
	if err := y.remember(p.Memory); err != nil || len(p.Remove) == 0 {
		return err
	}
	if err := y.key.Unlock(); err != nil {
		return err
	}
	refusal := y.askForAll(ctx, p.Remove)
	var left []string
	for _, f := range p.Remove {
		if !y.ledger.Barred(f.Key) {
			left = append(left, f.Name)
		}
	}
	if y.notef("Cut off %s.", count(len(p.Remove)-len(left), "device")); len(left) == 0 {
		return nil
	} else if refusal == nil {
		refusal = errors.New("too few agents have approved it; start them, and run this by hand to ask again at once")
	}
	return fmt.Errorf("NOT cut off: %s: %w", someOf(left, 3), refusal)
}

// withdraw takes back each earlier request that names a device which is no longer to go, as when an account has been mended.
// That is safe on any list, so a run that is refused does it too. The agents may refuse a request only for now, so every unanswered one counts.
func (y *staffSync) withdraw(ctx context.Context, p staff.Plan) error {
	if y.dryRun {
		return nil
	}
	requests, err := unanswered(ctx, y.svc)
	going := lists.Map(p.Remove, func(f staff.Finding) wire.Key { return f.Key })
	outdated := lists.Filter(requests, func(r delegation.Request) bool {
		return y.ownRemoval(r) && r.Change.Reason == leaversReason && len(lists.Without(r.Uncut(y.ledger), going)) > 0
	})
	if err != nil || len(outdated) == 0 {
		return err
	}
	if y.memory.Withdrawn == nil {
		y.memory.Withdrawn = map[string]time.Time{}
	}
	for _, r := range outdated {
		y.memory.Withdrawn[r.Tally.Change.Short()] = time.Now()
	}
	y.notef("Withdrawing %s, since a device is no longer to go.", count(len(outdated), "earlier request"))
	return together(y.alert(ctx, ""), y.remember(y.memory))
}

// askForAll asks first for the devices that are new to the agents, so that none which they refuse holds those up.
// It stops at a request that they leave unanswered, since each spends its uses.
func (y *staffSync) askForAll(ctx context.Context, all []staff.Finding) (refusal error) {
	open, err := y.ownRequests(ctx)
	if err != nil {
		return err
	}
	var asked []wire.Key
	for _, r := range open {
		asked = append(asked, r.Change.Remove...)
	}
	var fresh, again []staff.Finding
	for _, f := range all {
		switch asking := y.memory.Asking(f.Key); {
		case slices.Contains(asked, f.Key):
		case asking.First.IsZero():
			fresh = append(fresh, f)
		case asking.Due(time.Now()) || !y.yes: // a person who has just said yes need not wait
			again = append(again, f)
		}
	}
	for _, group := range [][]staff.Finding{fresh, again} {
		for batch := range slices.Chunk(group, roster.MaxDelegatedDevices) {
			keys, err := y.stillToGo(ctx, batch)
			if err != nil {
				return err
			}
			made, err := y.ask(ctx, keys)
			refusal = cmp.Or(err, refusal)
			goOn := err == nil || errors.Is(err, roster.ErrUndelegated)
			if answered, err := y.awaitAgents(ctx, made); !answered || !goOn {
				return together(err, refusal)
			}
		}
	}
	_, err = y.awaitAgents(ctx, open)
	return together(err, refusal)
}

// ownRequests returns those of the delegate's open removals that the agents could still approve.
func (y *staffSync) ownRequests(ctx context.Context) ([]delegation.Request, error) {
	requests, err := y.svc.Requests(ctx)
	return lists.Filter(requests.Open, func(r delegation.Request) bool {
		return y.ownRemoval(r) && y.view.CheckRequest(r.Change, time.Now().Unix()) == nil
	}), err
}

// stillToGo leaves out the devices that have changed hands since the plan, as during a prompt.
func (y *staffSync) stillToGo(ctx context.Context, batch []staff.Finding) (keys []wire.Key, _ error) {
	if err := y.refresh(ctx); err != nil {
		return nil, err
	}
	removable, err := y.removable(ctx)
	if err != nil {
		return nil, err
	}
	for _, f := range batch {
		m, stays := y.ledger.Roster().Member(f.Key)
		if stays && m.Owner == f.Owner && !y.ledger.Barred(f.Key) && removable(m) == nil {
			keys = append(keys, f.Key)
		}
	}
	return keys, nil
}

// ask halves a request that the agents would refuse, so that one device, or too few uses, keeps no other in the mesh.
func (y *staffSync) ask(ctx context.Context, keys []wire.Key) ([]delegation.Request, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	if err := y.awaitRoom(ctx); err != nil {
		return nil, err
	}
	y.reason = leaversReason
	item, err := y.prepare(signer.Proposal{Change: roster.Change{Remove: keys}})
	if err == nil {
		var r delegation.Request
		if r, err = y.signRequest(ctx, item.Change()); err == nil {
			for _, key := range keys {
				asking := y.memory.Asking(key)
				*asking = asking.At(time.Now())
			}
			return []delegation.Request{r}, nil
		}
	}
	if len(keys) == 1 || !errors.Is(err, roster.ErrUndelegated) {
		return nil, err
	}
	first, err := y.ask(ctx, keys[:len(keys)/2])
	second, later := y.ask(ctx, keys[len(keys)/2:])
	return append(first, second...), cmp.Or(later, err)
}

// awaitRoom waits for one of the delegate's removals to come into force, if it has as many open as it may. One more would spend its uses in vain.
func (y *staffSync) awaitRoom(ctx context.Context) error {
	counts := func(r delegation.Request) bool { return y.ownRemoval(r) && !r.InForce(y.ledger) }
	for deadline := time.Now().Add(agentPatience); time.Now().Before(deadline); {
		requests, err := y.svc.Requests(ctx)
		if err != nil || len(lists.Filter(requests.Open, counts)) < delegation.Quota {
			return err
		}
		if err := wait.For(ctx, arrivalPoll); err != nil {
			return err
		}
		if err := y.load(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("%d earlier requests wait for the agents; see 'qmesh pending'", delegation.Quota)
}

func (y *staffSync) ownRemoval(r delegation.Request) bool {
	return r.Change.Warrant.Key == y.key.Public() && r.Change.OnlyAsksToRemove()
}

// awaitAgents waits until some requests are in force here. It does not wait for the log.
func (y *staffSync) awaitAgents(ctx context.Context, made []delegation.Request) (answered bool, err error) {
	inForce := func(r delegation.Request) bool { return r.InForce(y.ledger) }
	var seen wire.Hash
	for deadline := time.Now().Add(agentPatience); !lists.Every(made, inForce); {
		if time.Now().After(deadline) {
			return false, y.remember(y.memory) // with when each was asked for
		}
		if err := wait.For(ctx, arrivalPoll); err != nil {
			return false, err
		}
		requests, err := y.svc.Requests(ctx)
		if err == nil && requests.Version != seen {
			seen, err = requests.Version, y.load(ctx)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}
