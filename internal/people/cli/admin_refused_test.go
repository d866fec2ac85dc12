package cli

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/outcome"
)

// An approver is the second of three admins, at a device where the first has proposed a change.
type approver struct {
	*testing.T
	org     *chaintest.Org
	device  ledgerService
	keyFile string
	change  roster.Change
}

func newApprover(t *testing.T) approver {
	org, name := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Format: roster.LatestFormat, Devices: chaintest.Clinics(1, 3)}), chaintest.AdminName(1)
	a := approver{t, org, ledgerService{Ledger: org.Ledger()}, filepath.Join(t.TempDir(), name), org.Change(roster.Change{Suffix: "wanted.internal"})}
	a.vote(0, a.change)
	a.must(adminkey.Write(a.keyFile, name, chaintest.Key(1, name)))
	return a
}

func (a approver) must(err error) {
	if a.Helper(); err != nil {
		a.Fatal(err)
	}
}

func (a approver) vote(admin int, c roster.Change) {
	_, err := a.device.Add(chain.Bundle{Records: []chain.Record{a.org.Vote(chaintest.Child(a.org.Head, c).Entry, a.org.Admins[admin])}})
	a.must(err)
}

// A soundService is a device that was never restored.
type soundService struct{ ledgerService }

func (soundService) Status(context.Context) (api.Status, error) { return api.Status{}, nil }

func (a approver) sit(at ledgerService) *sitting {
	s, err := newApp(Env{Stdin: strings.NewReader("y\n"), Stdout: io.Discard, Stderr: io.Discard}).sit(a.Context(), soundService{at}, a.keyFile)
	a.must(err)
	return s
}

func (a approver) approve() error {
	s := a.sit(a.device)
	items, err := findItems(s.view.Survey().Waiting, []string{a.change.ID().Short()})
	a.must(err)
	return s.decide(a.Context(), decision{approve: items})
}

func TestAnApproveThatFailsLeavesNothingForAnAgentToSign(t *testing.T) {
	a := newApprover(t)
	a.org.Fill(1, 0)
	_, _, err := a.sit(ledgerService{Ledger: a.org.Ledger()}).sign(t.Context(), decision{}, signer.Options{})
	a.must(err)
	if err := a.approve(); !errors.Is(err, signer.ErrBehind) {
		t.Fatalf("at a device that is behind: %v", err)
	}
	if kept := a.sit(a.device).view.Record.Approved; len(kept) > 0 {
		t.Errorf("the record keeps %+v", kept)
	}
}

func TestAnApproveThatCountsInAFreezeDoesNotFail(t *testing.T) {
	a := newApprover(t)
	a.vote(2, a.org.Change(roster.Change{Suffix: "one.internal"}))
	a.vote(2, a.org.Change(roster.Change{Suffix: "two.internal"}))
	err := a.approve()
	if _, sent := a.device.Approval(a.org.Admins[1].Public(), a.change.ID()); !a.device.Frozen() || !sent || err != nil {
		t.Errorf("frozen: %v; the approval went out: %v; the command says: %v", a.device.Frozen(), sent, err)
	}
}

func TestLeaveOutLetsACommandPassAChangeOfUnknownFate(t *testing.T) {
	a := newApprover(t)
	p := chain.Proposal{Parent: a.org.Head.Hash, Term: 1, Changes: []roster.Change{a.change}}
	for range 2 {
		a.org.Fill(1, 0)
		p.Unheld = append(p.Unheld, a.org.Head.Hash)
	}
	stranded, err := a.device.Draft(p)
	a.must(err)
	restored := a.org.Ledger().Export(false)
	restored.Past, restored.Records = nil, []chain.Record{a.org.Vote(stranded, a.org.Admins[0], a.org.Admins[1])}
	a.device.Ledger, err = chain.Load(restored, a.org.Scope.Scheme)
	a.must(err)
	next := signer.Proposal{Change: roster.Change{Suffix: "next.internal"}}
	if err := a.sit(a.device).propose(t.Context(), next); !errors.Is(err, chain.ErrUntraced) || !strings.Contains(failureLine(err), "--leave-out") {
		t.Fatalf("with no word: %v", err)
	}
	s := a.sit(a.device)
	if s.takeLeaveOut(t.Context(), []string{"0123456789ab"}) == nil {
		t.Error("it takes the word on no change")
	}
	a.must(s.takeLeaveOut(t.Context(), []string{a.change.ID().Short()}))
	a.must(s.propose(t.Context(), next))
}

// A dyingService stops as it is handed signatures.
type dyingService struct{ api.Service }

func (dyingService) Import(context.Context, []byte) (api.Outcome, error) {
	return api.Outcome{}, api.ErrNotRunning
}

func (dyingService) Export(context.Context, api.What) ([]byte, error) { return nil, api.ErrNotRunning }

func TestAnApprovalThatTheRecordKeepsIsNotCalledFailed(t *testing.T) {
	a := newApprover(t)
	s := a.sit(a.device)
	s.svc, s.loaded = dyingService{s.svc}, time.Now().Add(time.Hour) // so that it does not look again before signing
	f := s.withFollowUp(new(cobra.Command))
	f.json = true
	err := f.conclude(t.Context(), s, s.decide(t.Context(), decision{approve: s.view.Survey().Waiting}))
	if !errors.Is(err, api.ErrNotRunning) || f.report.State != outcome.Untold {
		t.Errorf("the state is %q, with: %v", f.report.State, err)
	}
}

// A retiring admin's vote may be all that lets a reseat go on, though it is on no entry that holds the reseat.
func TestARoundThatVotesForAnotherEntryIsNotThrownAway(t *testing.T) {
	a := newApprover(t)
	s := a.sit(a.device).view
	unplaced, err := s.Prepare(signer.Proposal{Change: roster.Change{Suffix: "other.internal"}})
	a.must(err)
	d := decision{approve: []signer.Item{unplaced}}
	if !d.refused(s, signer.ErrReseat) {
		t.Error("a round that signed nothing stands")
	}
	a.must(s.Approve(s.Survey().Waiting...))
	_, err = s.Sign(signer.Options{})
	if a.must(err); d.refused(s, signer.ErrReseat) {
		t.Error("a round that voted is refused")
	}
}
