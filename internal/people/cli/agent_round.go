package cli

import (
	"context"
	"fmt"
	"time"

	"qmesh/internal/core/signer"
)

// work returns the requests to answer, and whether there may be anything to sign.
func (g *agent) work(ctx context.Context) (d decision, due bool, err error) {
	if g.delegates {
		requests, err := g.svc.Requests(ctx)
		if g.seen = requests.Version; err != nil || len(requests.Open) > 0 {
			return decision{requests: requests.Open}, err == nil, err
		}
	}
	record, err := g.key.Record(g.log)
	if err != nil {
		return d, false, recordAdvice(err, g.keyFile)
	}
	status, err := g.svc.Status(ctx)
	if err != nil {
		return d, false, err
	}
	if status.Position != g.ledger.Head().Header.Position { // the admins may have changed
		if err := g.load(ctx); err != nil {
			return d, false, err
		}
	}
	d = g.closing(ctx)
	return d, status.Waiting+len(status.Barred)+len(record.Approved)+len(d.approve) > 0, nil
}

func (g *agent) answerChallenges(ctx context.Context) error {
	d, err := g.depose(ctx)
	if d == nil {
		return err
	}
	return g.answer(ctx, d)
}

func (g *agent) round(ctx context.Context, early bool) (troubles []error) {
	troubles = []error{g.answerChallenges(ctx)}
	d, due, err := g.work(ctx)
	if !due {
		return append(troubles, err)
	}
	if len(d.reject) > 0 {
		return append(troubles, g.withdrawClosing(ctx, d))
	}
	if len(d.requests) > 0 && g.key.Paused() {
		d.requests, troubles = nil, append(troubles, errPaused)
	}
	d.requests, err = g.answerable(ctx, d.requests)
	var rivalled []error
	d.requests, rivalled = g.unrivalled(ctx, d.requests)
	troubles = append(troubles, rivalled...)
	vouched, why := g.vouched(ctx)
	troubles = append(troubles, err, why)
	if err := g.load(ctx); err != nil {
		return append(troubles, err)
	}
	options := g.pace.Early(g.ledger)
	if !early {
		options = g.pace.Options(g.ledger.Head().Header.Position)
	}
	options.Unvouched, options.FollowOnly = !vouched, options.FollowOnly && !d.proposal
	result, _, err := g.signCaughtUp(ctx, d, options)
	if err != nil {
		return append(troubles, err)
	}
	g.pace.Note(result)
	now := time.Now().Format(time.RFC3339)
	if d.proposal && !g.view.Published(d.approve[0]) { // the round was discarded, and a later one tries again
		return troubles
	}
	for _, item := range d.approve {
		g.printf("%s approved %s, since every site knows today's admins: %s", now, item.ID, item.Summary)
	}
	for _, answer := range result.Answers {
		id := answer.Tally.Change.Short()
		if answer.Refusal != nil {
			troubles = append(troubles, fmt.Errorf("request %s is refused: %w", id, answer.Refusal))
			continue
		}
		troubles = append(troubles, g.svc.Request(ctx, answer.Request))
		g.printf("%s approved %s for %s: %s", now, id, answer.Change.Warrant.Name, signer.Summary(g.ledger.Roster(), answer.Change))
	}
	for _, r := range result.Bundle.Records {
		g.printf("%s signed entry %d in slot %v", now, r.Entry.Header.Position, r.Entry.Header.Slot)
	}
	return append(troubles, result.Held)
}
