package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

// linkPatience allows for two round trips over a satellite.
const linkPatience = 1500 * time.Millisecond

// linked is false if the device has no link, as when it was removed itself and never told.
// The links of a device that awaits admission count only if they honour its pass.
func (s *sitting) linked(ctx context.Context) bool {
	if w, err := s.svc.Introduce(ctx, nil); err == nil && w.Waiting {
		return w.Syncs
	}
	status, err := s.svc.Status(ctx)
	return err != nil || len(status.Links) > 0
}

// anyLinkAnswers asks the device's neighbours now, because a link outlasts its uplink by many seconds.
func (s *sitting) anyLinkAnswers(ctx context.Context) bool {
	status, err := s.svc.Status(ctx)
	if err != nil {
		return false
	}
	if !status.Member && !status.Removed { // nobody answers it, whatever they think of its pass
		return s.linked(ctx)
	}
	keys := make([]wire.Key, len(status.Links))
	for i, link := range status.Links {
		keys[i] = link.Key
	}
	const asked = 8
	keys = keys[:min(len(keys), asked)]
	ctx, cancel := context.WithTimeout(ctx, linkPatience)
	defer cancel()
	return askEach(ctx, keys, 1, s.svc.Answering) > 0
}

// askEach puts a question to some devices at once, and counts their answers until it has enough.
func askEach(ctx context.Context, keys []wire.Key, enough int, ask func(context.Context, []wire.Key) ([]wire.Key, error)) (n int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan int, len(keys))
	for _, key := range keys {
		go func() {
			answered, _ := ask(ctx, []wire.Key{key}) // a failure is silence
			answers <- len(answered)
		}()
	}
	for i := 0; i < len(keys) && n < enough; i++ {
		n += <-answers
	}
	return n
}

// lacksNews says why the device is known to be out of touch, without asking any other.
// Sole means that it is the only voucher, so that no entry is accepted without it.
func (s *sitting) lacksNews(ctx context.Context) (sole bool, err error) {
	status, err := s.svc.Status(ctx)
	switch {
	case err != nil:
	case slices.Equal(s.ledger.Roster().Authority().Vouchers, []wire.Key{status.Key}):
		return true, nil
	case !s.connected():
		err = errors.New("no daemon is running here")
	case status.Heard > status.Position || status.CatchUp != nil:
		err = errors.New("this device is still catching up")
	case status.Waking:
		err = errors.New("no device that holds the waiting changes has answered yet")
	}
	return false, err
}

// inTouch says why the device may lack what waits elsewhere.
func (s *sitting) inTouch(ctx context.Context) error {
	sole, err := s.lacksNews(ctx)
	if err == nil && !sole && !s.anyLinkAnswers(ctx) {
		err = errors.New("no other device answers")
	}
	return err
}

// upToDate says why the device may lack accepted entries, and otherwise reads it
// again. Every seal takes a quorum of vouchers, so one that is in touch with a quorum hears of each.
func (s *sitting) upToDate(ctx context.Context) error {
	sole, err := s.lacksNews(ctx)
	if sole || err != nil {
		return err
	}
	if err := s.quorumAnswers(ctx, s.ledger); err != nil {
		return err
	}
	if _, err := s.lacksNews(ctx); err != nil {
		return err
	}
	return s.refresh(ctx)
}

// quorumAnswers says so if too few vouchers answer this device to seal an entry. Those that a ledger bars do not count.
func (s *sitting) quorumAnswers(ctx context.Context, l *chain.Ledger) error {
	return signer.QuorumAnswers(l, func(keys []wire.Key) ([]wire.Key, error) { return s.svc.Answering(ctx, keys) })
}

// checkRival refuses to pass over a saved entry unless the vouchers are there to choose. As with a change of
// vouchers, an approver with no daemon relies on the proposer's check. The ledger is the session's, with any order that it has just completed.
func (s *sitting) checkRival(ctx context.Context, l *chain.Ledger, proposer bool) error {
	err := signer.QuorumAnswers(l, func(keys []wire.Key) ([]wire.Key, error) {
		if sole, _ := s.lacksNews(ctx); sole || !proposer && !s.connected() {
			return keys, nil
		}
		return s.svc.Answering(ctx, keys)
	})
	if err != nil {
		return withNext(fmt.Errorf("this would be the rival of an entry that is saved or that a reseat adopts, and only a quorum of vouchers can choose between two: %w", err),
			"run this again where they answer, or if they are gone for good run 'qmesh reseat' first")
	}
	return nil
}

// askVouchers has a session call checkRival, at most once.
func (s *sitting) askVouchers(ctx context.Context, session *signer.Session) {
	var once sync.Once
	var err error
	session.CheckVouchers = func(proposer bool) error {
		once.Do(func() { err = s.checkRival(ctx, session.Ledger, proposer) })
		return err
	}
}
