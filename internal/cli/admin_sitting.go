package cli

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/adminkey"
	"qmesh/internal/api"
	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

const (
	// A command waits this long for something that is on its way to the device.
	arrivalPatience = 2 * time.Second
	arrivalPoll     = 25 * time.Millisecond
	// A ledger older than this is read again before signing, after a prompt or a wait for the lock.
	freshFor = 500 * time.Millisecond
)

// A sitting is one command by one admin at one device.
type sitting struct {
	*app
	svc     api.Service
	keyFile string
	key     *adminkey.Key
	log     wire.Hash
	ledger  *chain.Ledger
	loaded  time.Time
	// view is a session for looking. Its record is a copy that is never stored.
	view *signer.Session
	// destroyed is the flag that destroyedFlag adds.
	destroyed bool
}

func destroyedFlag(cmd *cobra.Command, destroyed *bool) {
	cmd.Flags().BoolVar(destroyed, "vouchers-destroyed", false,
		"state that the old vouchers' keys are destroyed, to confirm a reseat where none is safe against a lying admin")
}

// A decision is what the owner says in a sitting.
type decision struct {
	approve, reject []signer.Item
	// proposal means that the command exists to publish its one new change.
	proposal bool
}

func (d decision) carryOut(session *signer.Session, o signer.Options) (signer.Result, error) {
	for _, item := range d.reject {
		session.Reject(item)
	}
	if err := session.Approve(d.approve...); err != nil {
		return signer.Result{}, err
	}
	return session.Sign(o)
}

// signing makes cmd a command that signs.
func (a *app) signing(cmd *cobra.Command, run func(ctx context.Context, s *sitting, args []string) error) *cobra.Command {
	var keyFile string
	keyFlag(a.withYes(cmd), &keyFile)
	require(cmd, "key")
	cmd.RunE = a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
		s, err := a.sit(ctx, svc, keyFile)
		if err != nil {
			return err
		}
		return run(ctx, s, args)
	})
	return cmd
}

// proposing makes cmd a command that proposes and signs one change. Build gets
// the membership as it will be after all that this admin has approved.
func (a *app) proposing(cmd *cobra.Command, build func(r *roster.Roster, args []string) (roster.Change, error)) *cobra.Command {
	return a.signing(cmd, func(ctx context.Context, s *sitting, args []string) error {
		c, err := build(s.view.Roster(), args)
		if err != nil {
			return err
		}
		return s.propose(ctx, signer.Proposal{Change: c})
	})
}

func (a *app) sit(ctx context.Context, svc api.Service, keyFile string) (*sitting, error) {
	key, err := a.openKey(ctx, keyFile)
	if err != nil {
		return nil, err
	}
	s := &sitting{app: a, svc: svc, keyFile: keyFile, key: key}
	return s, s.refresh(ctx)
}

func (s *sitting) refresh(ctx context.Context) error {
	if err := s.load(ctx); err != nil {
		return err
	}
	s.log = s.ledger.Scope().Log
	record, err := s.key.Record(s.log)
	if err != nil {
		return recordAdvice(err, s.keyFile)
	}
	s.view = s.begin(record, s.ledger)
	return nil
}

func (s *sitting) begin(record *signer.Record, l *chain.Ledger) *signer.Session {
	return signer.Admin{Key: s.key, Record: record, Rand: rand.Reader, VouchersDestroyed: s.destroyed}.Begin(l)
}

// connected reports whether a daemon is running, so that news can come and go.
func (s *sitting) connected() bool {
	_, ok := s.svc.(*api.Client)
	return ok
}

// await reads the device again and again, briefly, until done says so.
func (s *sitting) await(ctx context.Context, done func() (bool, error)) error {
	for deadline := time.Now().Add(arrivalPatience); ; {
		if ok, err := done(); ok || err != nil || !s.connected() || time.Now().After(deadline) {
			return err
		}
		time.Sleep(arrivalPoll)
		if err := s.refresh(ctx); err != nil {
			return err
		}
	}
}

// propose vets a change, signs it, and prints its id.
func (s *sitting) propose(ctx context.Context, p signer.Proposal) error {
	item, err := s.view.Prepare(p)
	if err != nil {
		return withNext(err, "nothing was signed")
	}
	if err := s.checkVouchers(ctx, item, true); err != nil {
		return err
	}
	return s.publish(ctx, item)
}

func (s *sitting) publish(ctx context.Context, item signer.Item) error {
	return s.decideAndName(ctx, decision{approve: []signer.Item{item}, proposal: true})
}

// decideAndName is decide, and then prints the ids that the other admins are to approve.
func (s *sitting) decideAndName(ctx context.Context, d decision) error {
	if err := s.decide(ctx, d); err != nil {
		return err
	}
	for _, item := range d.approve {
		s.printf("%s", item.ID)
	}
	return nil
}

// decide shows what will be signed, asks, signs, and says where things stand.
func (s *sitting) decide(ctx context.Context, d decision) error {
	if err := s.view.IsAdmin(); err != nil {
		return withNext(err, "see 'qmesh admin list'")
	}
	s.show(d)
	if err := s.confirm(ctx, "Sign?"); err != nil {
		return err
	}
	if err := s.key.Unlock(); err != nil {
		return err
	}
	// The device takes a while to report on a long queue, so it is asked during the signing.
	linked := make(chan bool, 1)
	go func() { linked <- s.connected() && s.linked(ctx) }()
	var held error
	var barred []string
	var tried wire.Hash
	err := s.await(ctx, func() (bool, error) {
		if tried == s.ledger.Head().Hash {
			return false, nil
		}
		result, outcome, err := s.sign(ctx, d, signer.Options{})
		held, barred, tried = result.Held, append(barred, outcome.Barred...), s.ledger.Head().Hash
		// A removal's order is out already, and must not wait for a seal.
		soon := errors.Is(held, signer.ErrUnsealed) || errors.Is(held, signer.ErrBehind)
		return !soon || len(barred) > 0, err
	})
	if err != nil {
		return err
	}
	return s.conclude(ctx, d, held, barred, <-linked)
}

func (s *sitting) show(d decision) {
	out := bufio.NewWriter(s.Stderr)
	decided := map[string]bool{}
	r := s.view.Saved()
	for _, item := range d.reject {
		decided[item.ID] = true
		writeLine(out, "Withhold approval of %s: %s", item.ID, item.Summary)
	}
	for _, item := range d.approve {
		decided[item.ID] = true
		writeLine(out, "Approve %s:", item.ID)
		for _, line := range item.Details {
			writeLine(out, "  %s", line)
		}
		if item.Stage != "" && item.Stage != signer.Saved { // new changes were vetted
			r = warnOfProblems(out, r, item)
		}
	}
	for _, item := range s.view.Survey().Waiting {
		if !decided[item.ID] && s.view.Owes(item) {
			writeLine(out, "Sign again, as it is approved or saved already, %s: %s", item.ID, item.Summary)
		}
	}
	_ = out.Flush()
}

// warnOfProblems says where a change would not do what it says, and returns the roster after it.
func warnOfProblems(out *bufio.Writer, r *roster.Roster, item signer.Item) *roster.Roster {
	after, problems := r.Apply(item.Change())
	for _, problem := range problems[:min(len(problems), 5)] {
		writeLine(out, "  warning: %v", problem)
	}
	return after
}

var errUnpublished = errors.New("nothing was signed")

// sign runs one round under the record's lock, and hands the signatures over once that is durable.
func (s *sitting) sign(ctx context.Context, d decision, o signer.Options) (result signer.Result, outcome api.Outcome, err error) {
	var session *signer.Session
	err = s.key.Update(s.log, func(record *signer.Record) error {
		if time.Since(s.loaded) > freshFor {
			if err := s.load(ctx); err != nil {
				return err
			}
		}
		var err error
		before := *record
		// No signature has left yet, so a round that met a bad one is forgotten and run again.
		checkAside(noneKnown, func(scheme wire.Scheme) {
			*record = *before.Clone()
			session = s.begin(record, s.ledger.Under(scheme))
			result, err = d.carryOut(session, o)
		})
		if err == nil && d.proposal && result.Held != nil && !session.Published(d.approve[0]) {
			return errUnpublished // or a later command would surprise its owner by signing it
		}
		return err
	})
	if errors.Is(err, errUnpublished) {
		return result, outcome, nil
	} else if err != nil {
		return result, outcome, recordAdvice(err, s.keyFile)
	}
	if s.view = session; session.Adopted > 0 {
		s.notef("Took back %s that the mesh held and this key's record lacked. Was it restored from a backup?", count(session.Adopted, "vote"))
	}
	if !result.Bundle.Empty() {
		outcome, err = s.svc.Import(ctx, result.Bundle.Encode())
	}
	if errors.Is(err, wire.ErrReplayed) || errors.Is(err, wire.ErrOlder) {
		err = nil // the log got there first
	}
	return result, outcome, withNext(err, "the signatures are kept, and the next 'qmesh approve' sends them again")
}

// heldAdvice gives the next step for each reason why an approval is not yet a vote.
var heldAdvice = map[wire.Refusal]string{
	signer.ErrBehind:        "let it catch up, or import a newer export, and run this again",
	signer.ErrUnsealed:      "run this again once 'qmesh pending' no longer lists that",
	signer.ErrFrozen:        "see 'qmesh pending'",
	signer.ErrUndroppable:   "approve it too, or run 'qmesh reject --undo' on it",
	signer.ErrRetiring:      "ask the other admins",
	signer.ErrTrustsDenials: "if you know that their keys are destroyed, run this again with --vouchers-destroyed",
	signer.ErrReseat:        "see 'qmesh pending'",
	chain.ErrQuota:          "have the other admins run 'qmesh approve --all' first",
}

func (s *sitting) conclude(ctx context.Context, d decision, held error, barred []string, linked bool) error {
	if advice, ok := heldAdvice[wire.Reason(held)]; ok {
		held = withNext(held, "%s", advice)
	}
	if held != nil && len(d.approve) > 0 && !slices.ContainsFunc(d.approve, s.view.Published) {
		return held
	}
	waiting := s.view.Survey().Waiting
	for _, asked := range d.approve {
		if i := slices.IndexFunc(waiting, func(item signer.Item) bool { return item.ID == asked.ID }); i >= 0 {
			s.notef("%s: %s", asked.ID, signatures(waiting[i]))
			if waiting[i].Stage != signer.Saved && len(d.approve) == 1 {
				for _, note := range waiting[i].Notes {
					s.notef("%s", note)
				}
				s.notef("Next, each other admin runs '%s'.", waiting[i].Next)
			}
		}
	}
	if held != nil {
		s.notef("Not everything could be signed: %s.", failureLine(held))
	}
	switch {
	case !s.connected():
		s.notef("No daemon is running here. Start it, or carry the signatures to another device with 'qmesh export FILE'.")
	case !linked && s.ledger.Roster().Len() > 1:
		s.notef("WARNING: this device reaches no other, so nobody else has these signatures. " +
			"Run this again at a connected device, or carry them there with 'qmesh export FILE'.")
	case len(barred) > 0:
		s.followReceipts(ctx, s.svc, barred...)
	}
	return nil
}

// linked is false if the device has no link, as when it was removed itself and never told.
func (s *sitting) linked(ctx context.Context) bool {
	status, err := s.svc.Status(ctx)
	return err != nil || len(status.Links) > 0
}

// signatures says in one line who has signed an item.
func signatures(item signer.Item) string {
	signed := func(names []string, needs int) string {
		if len(names) == 0 {
			return fmt.Sprintf("0 of %d", needs)
		}
		return fmt.Sprintf("%d of %d (%s)", len(names), needs, strings.Join(names, ", "))
	}
	line := fmt.Sprintf("%s, signed by %s", item.Stage, signed(item.Signed, item.Needs))
	switch o := item.Order; {
	case o != nil && o.Complete:
		return "cut off; its entry is " + line
	case o != nil && !slices.Equal(o.Signed, item.Signed):
		return "not cut off yet, order signed by " + signed(o.Signed, o.Needs)
	}
	return line
}
