package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/outcome"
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
	// accepted is the part of the ledger that is sealed.
	accepted chain.Bundle
	// view is a session for looking. Its record is a copy that is never stored.
	view *signer.Session
	// destroyed is the flag that destroyedFlag adds, and unheard the old vouchers that its roll call did without.
	destroyed bool
	unheard   []wire.Key
	// isAgent is set in the agent itself.
	isAgent bool
	// awaited means that a restored voucher waits for this key.
	awaited bool
	// word holds the rejected changes that this key may vote ahead of.
	word word
	// force is the owner's word that a former quorum is to be closed even if a site is cut off.
	force bool
	// wantLog is the start of the id of the log that the owner means, if they said.
	wantLog string
	// reason goes into the change that the sitting proposes.
	reason string
	// asked means that the sitting has come as far as its prompt.
	asked bool
	// undelivered means that the key's record holds the owner's decision, and the device may not.
	undelivered bool
	// undone is a part of the decision that could not be signed. It holds up nothing else, and fails the command at its end.
	undone error
	// mostNamed bounds the devices that a warning lists, unless it is 0.
	mostNamed int
	// subjects are the changes whose outcome is the command's, and began the position that was accepted at its start.
	subjects []outcome.Subject
	began    uint64
	// haste is how much less than usual a delegate waits for the agents.
	haste time.Duration
}

func destroyedFlag(cmd *cobra.Command, destroyed *bool) {
	cmd.Flags().BoolVar(destroyed, "vouchers-destroyed", false,
		"state that the old vouchers' keys are destroyed, so that a reseat may pass over an entry that they could have sealed")
}

// A decision is what the owner says in a sitting.
type decision struct {
	approve, reject []signer.Item
	// proposal means that the command exists to publish its one new change.
	proposal bool
	// ordersOnly leaves the votes to a second decision of the same command, whose begun then holds the ids that this one approved.
	ordersOnly bool
	begun      []wire.Hash
	// requests holds the delegates' requests that an agent is to answer.
	requests []delegation.Request
	// say, if set, records what a tap on the admin's page says.
	say func(*signer.Session) error
}

// news leaves out what the owner has been asked about already.
func (d decision) news() decision {
	d.approve = lists.Filter(d.approve, func(item signer.Item) bool { return !slices.Contains(d.begun, item.Hash()) })
	return d
}

// refused reports whether a round that something held back has nothing to show for the owner's approval.
// That may be a vote on another entry, as when a retiring admin clears the way for a reseat.
func (d decision) refused(after *signer.Session, held error) bool {
	if !d.proposal && (after.Voted() || slices.ContainsFunc(d.approve, after.SignedItsOrder)) {
		return false
	}
	return held != nil && len(d.approve) > 0 && len(d.begun) == 0 && !slices.ContainsFunc(d.approve, after.Published)
}

func (d decision) carryOut(session *signer.Session, o signer.Options) (signer.Result, error) {
	if d.say != nil {
		if err := d.say(session); err != nil {
			return signer.Result{}, err
		}
	}
	for _, item := range d.reject {
		session.Reject(item)
	}
	session.Begun, o.OrdersOnly = d.begun, d.ordersOnly
	if err := session.Approve(d.approve...); err != nil {
		return signer.Result{}, err
	}
	return session.Serve(d.requests, o)
}

// signing makes cmd a command that signs.
func (a *app) signing(cmd *cobra.Command, run func(ctx context.Context, s *sitting, args []string) error) *cobra.Command {
	var keyFile, log, reason string
	var neverSaved, leaveOut []string
	wordFlags(cmd, &neverSaved, &leaveOut)
	keyFlag(a.withYes(cmd), &keyFile)
	cmd.Flags().StringVar(&log, "log", "", "sign only if the device serves the log with this `ID`")
	proposes := !slices.Contains([]string{"approve", "reject", "thaw", "pardon"}, cmd.Name())
	if proposes {
		cmd.Flags().StringVar(&reason, "reason", "", "say why, in `TEXT` that is signed and logged")
	}
	require(cmd, "key")
	follow := a.withFollowUp(cmd)
	cmd.RunE = follow.reporting(a, a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
		if err := roster.CheckReason(reason); err != nil {
			return err
		}
		s, err := a.sit(ctx, svc, keyFile)
		if err != nil {
			return err
		}
		s.wantLog, s.reason, s.began = log, reason, s.ledger.Head().Header.Position
		if follow.waits() {
			s.haste = max(agentPatience-follow.patience, 0)
		}
		if log != "" && (len(log) < minID || !startsID(log, s.log)) {
			return fmt.Errorf("%w: this device serves log %s, not %.70s", wire.ErrForeign, s.log.Short(), log)
		}
		if err := cmp.Or(s.takeWord(ctx, neverSaved), s.takeLeaveOut(ctx, leaveOut)); err != nil {
			return err
		}
		err = s.attending(ctx, func() error { return run(ctx, s, args) })
		if err != nil && proposes && !s.asked {
			s.tellUndelivered()
		}
		return follow.conclude(ctx, s, s.stillAMember(err))
	}))
	return cmd
}

// proposing makes cmd a command that proposes and signs one change. Build gets
// the membership as it will be after all that this admin has approved.
func (a *app) proposing(cmd *cobra.Command, build func(r *roster.Roster, args []string) (roster.Change, error)) *cobra.Command {
	return a.proposingAt(cmd, func(_ *sitting, r *roster.Roster, args []string) (roster.Change, error) { return build(r, args) })
}

// proposingAt is proposing, for a change that depends on more than that membership.
func (a *app) proposingAt(cmd *cobra.Command, build func(s *sitting, r *roster.Roster, args []string) (roster.Change, error)) *cobra.Command {
	return a.signing(cmd, func(ctx context.Context, s *sitting, args []string) error {
		return s.proposeBuilt(ctx, func(r *roster.Roster) (roster.Change, error) { return build(s, r, args) })
	})
}

func (a *app) sit(ctx context.Context, svc api.Service, keyFile string) (*sitting, error) {
	s := &sitting{app: a, svc: svc, keyFile: keyFile}
	return s, s.open(ctx)
}

// open reads the key, its record and the device's ledger.
func (s *sitting) open(ctx context.Context) (err error) {
	if s.key, err = s.openKey(ctx, s.keyFile); err != nil {
		return err
	}
	err = s.refresh(ctx)
	if behind := errors.Is(err, replica.ErrNoLog) || err == nil && s.view.Behind(); behind && s.returnCheckpoint(ctx) {
		err = s.refresh(ctx)
	}
	if err != nil {
		return err
	}
	return s.awaitGrant(ctx)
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
	session := signer.Admin{Key: s.key, Record: record, Rand: rand.Reader, Now: time.Now(), VouchersDestroyed: s.destroyed, Unheard: s.unheard, Sparing: s.hasAgent(), OldAgent: !s.isAgent && s.key.HasOldAgent(), Awaited: s.awaited}.Begin(l)
	s.word.give(session)
	return session
}

// hasAgent reports whether an agent runs with this key, and so casts its votes.
func (s *sitting) hasAgent() bool { return s.isAgent || s.key.Attended() }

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

// prepare returns the item that makes a change, with the owner's reason if it can have that.
func (s *sitting) prepare(p signer.Proposal) (signer.Item, error) {
	if p.Change.Reason = cmp.Or(s.reason, p.Change.Reason); s.reason != "" && s.ledger.Roster().Format() < 2 { // which must not hold up a removal
		s.notef("WARNING: the reason is not logged, because that needs format 2 of the log.")
		p.Change.Reason = ""
	}
	item, err := s.view.Prepare(p)
	if reasonLost := err == nil && p.Change.Reason != "" && !item.Explain(p.Change.Reason); reasonLost && s.reason != "" {
		s.notef("This has been proposed already. The log keeps the proposer's reason, so yours is not logged.")
	}
	if err != nil {
		return item, err
	}
	return item, s.checkDelegated(item)
}

// propose vets a change, signs it, and prints its id.
func (s *sitting) propose(ctx context.Context, p signer.Proposal) error {
	item, err := s.check(ctx, p)
	if err != nil {
		return err
	}
	return s.publish(ctx, item)
}

// check prepares a proposal, unless there is any reason to refuse it.
func (s *sitting) check(ctx context.Context, p signer.Proposal) (signer.Item, error) {
	item, err := s.prepare(p)
	if errors.Is(err, roster.ErrOldFormat) { // which has its own advice
		return item, err
	} else if err != nil {
		return item, withNext(err, "nothing was signed")
	}
	if isNew := item.Stage == ""; isNew && !p.Reseat && !s.delegated() {
		var amended bool
		p.Change, amended, err = s.withClosing(ctx, p.Change)
		if amended {
			item, err = s.prepare(p)
		}
		if err != nil {
			return item, err
		}
	}
	return item, s.checkVouchers(ctx, item, true)
}

func (s *sitting) publish(ctx context.Context, item signer.Item) error {
	if s.delegated() {
		return s.request(ctx, item)
	}
	err := s.decideAndName(ctx, decision{approve: []signer.Item{item}, proposal: true})
	if c := item.Change(); c.Replaces != (wire.Key{}) && len(c.Remove) > 0 && heldAdvice[wire.Reason(err)] != "" {
		s.notef("Nothing was signed. To cut the old device off meanwhile, run 'qmesh remove %s'.", c.Replaces.Short())
	}
	return err
}

// decideAndName is decide, and then prints the ids that the other admins are to approve.
func (s *sitting) decideAndName(ctx context.Context, d decision) error {
	err := s.decide(ctx, d)
	if err != nil && !errors.Is(err, api.ErrUnsaved) {
		return err
	}
	for _, item := range d.approve {
		for _, id := range s.view.IDs(item) {
			s.printf("%s", id)
		}
	}
	return err
}

// decide shows what will be signed, asks, signs, and says where things stand.
func (s *sitting) decide(ctx context.Context, d decision) error {
	if err := s.checkAdmin(); err != nil {
		return err
	}
	if err := s.checkLog(d); err != nil {
		return err
	}
	s.asked = true
	if news := d.news(); len(d.begun) == 0 || len(news.approve) > 0 {
		if err := s.showWord(d); err != nil {
			return err
		}
		s.show(news)
		if err := s.confirm(ctx, "Sign?"); err != nil {
			return err
		}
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
		result, outcome, err := s.signPastDoubts(ctx, d)
		held, barred, tried = result.Held, append(barred, outcome.Barred...), s.ledger.Head().Hash
		// A removal's order is out already, and must not wait for a seal.
		soon := errors.Is(held, signer.ErrUnsealed) || errors.Is(held, signer.ErrBehind)
		return !soon || len(barred) > 0, err
	})
	if errors.Is(err, api.ErrUnsaved) {
		s.tellUnsaved(d)
	}
	if s.undelivered = err != nil && s.undelivered; s.undelivered {
		s.trackItems(d.approve, false)
		s.trackItems(d.reject, true)
	}
	if err != nil {
		return err
	}
	if err = s.conclude(ctx, d.news(), held, barred, <-linked); err == nil {
		s.trackItems(d.approve, false)
		s.trackItems(d.reject, true)
	}
	return err
}

var (
	errUnpublished = errors.New("nothing was signed")
	errOvertaken   = errors.New("the log moved on while this change was being made, so nothing was signed; run the command again")
)

// signInTime signs a second round if the log moved on during the first, so that the device no longer
// holds what was signed. The record has the owner's decision by then. The refusal stands unless that round publishes every approval.
func (s *sitting) signInTime(ctx context.Context, d decision, o signer.Options) (signer.Result, api.Outcome, error) {
	result, first, refusal := s.sign(ctx, d, o)
	if !errors.Is(refusal, chain.ErrMissing) || len(d.approve) == 0 || s.load(ctx) != nil {
		return result, first, refusal
	}
	result, outcome, err := s.sign(ctx, decision{ordersOnly: d.ordersOnly}, o)
	outcome.Barred = append(outcome.Barred, first.Barred...)
	if err == nil && slices.ContainsFunc(d.approve, func(item signer.Item) bool { return !s.view.Published(item) }) {
		err = refusal
	}
	return result, outcome, err
}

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
		session, o.MayBeOld = s.begin(record, s.ledger), s.key.Copied()
		s.askVouchers(ctx, session)
		result, err = d.carryOut(session, o)
		if standing := s.stillStanding(ctx, d.requests); err == nil && len(standing) < len(d.requests) {
			d.requests = standing
			return errEndedMeanwhile // so these signatures never leave
		}
		if err == nil && !d.proposal && !s.isAgent && d.refused(session, result.Held) {
			return errUnpublished // the command fails, so nothing may go out now, or stay for an agent to sign
		}
		if err != nil || !d.proposal || session.Published(d.approve[0]) {
			return err
		}
		if result.Held == nil && session.Waits(d.approve[0]) {
			return nil // the owner has joined it, and the approval stands as one by "approve" would
		}
		result.Held = cmp.Or(result.Held, whyUnpublished(session.Survey().Waiting))
		return errUnpublished // or a later command would surprise its owner by signing it
	})
	if errors.Is(err, errEndedMeanwhile) {
		return s.sign(ctx, d, o)
	} else if errors.Is(err, errUnpublished) {
		return result, outcome, nil
	} else if err != nil {
		return result, outcome, s.unrecorded(ctx, result.Bundle, err)
	}
	defer s.keepCheckpoint(ctx) // which no removal waits for
	s.view = session
	s.noteAdopted(session)
	if !result.Bundle.Empty() {
		outcome, err = s.svc.Import(ctx, result.Bundle.Encode())
	}
	if errors.Is(err, wire.ErrReplayed) || errors.Is(err, wire.ErrOlder) {
		err = nil // the log got there first
	}
	s.undelivered = s.undelivered || err != nil
	if errors.Is(err, wire.ErrMalformed) { // this key has seen the switch to a format that the daemon cannot read
		return result, outcome, withNext(err, "the signatures are kept; upgrade this device's daemon, and run this again")
	}
	if errors.Is(err, api.ErrUnsaved) {
		return result, outcome, withNext(err, "see 'qmesh pending' at another device, and if that lacks your signature, run this again there")
	}
	return result, outcome, withNext(err, "the signatures are kept, and the next 'qmesh approve' sends them again")
}
