package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/signer"
)

// A delegate looks for a second key under each code before it asks. One may come while the request waits, so the agents look again.

const (
	// One look counts for codesCheckedFor, and is given up after codesPatience. The hubs report a rival that it has missed.
	codesCheckedFor, codesPatience = 3 * time.Second, 2 * time.Second
	// No look is made for so long after a removal was heard of.
	removalsTurn = 2 * settleFor
)

// A codeCheck is the last look at one request's codes.
type codeCheck struct {
	at     time.Time
	shared []string
}

type codeChecks map[wire.Hash]codeCheck

// unrivalled leaves out the requests that would add a key whose code another has used, and says so of each.
func (g *agent) unrivalled(ctx context.Context, open []delegation.Request) (sound []delegation.Request, troubles []error) {
	hurried := slices.ContainsFunc(open, func(r delegation.Request) bool {
		return !signer.AddsByCode(r.Change) && len(r.Uncut(g.ledger)) > 0 && time.Since(g.currency.heard[r.Tally.Change]) < removalsTurn
	})
	looking, cancel := context.WithTimeout(ctx, codesPatience)
	defer cancel()
	for id, check := range g.codes {
		if time.Since(check.at) > time.Hour {
			delete(g.codes, id)
		}
	}
	for _, r := range open {
		id := r.Tally.Change
		check := g.codes[id]
		fresh := time.Since(time.UnixMilli(r.Change.Made)).Abs() < codesCheckedFor || time.Since(check.at) < codesCheckedFor
		if signer.AddsByCode(r.Change) && !fresh && check.shared == nil {
			if hurried {
				continue
			}
			check.shared, _, _ = g.findRivals(looking, r.Change.Add)
			check.at = time.Now()
			g.codes[id] = check
		}
		if err := errRivalled(check.shared, id.Short()); err != nil {
			troubles = append(troubles, fmt.Errorf("request %s is refused: %w", id.Short(), err))
		} else {
			sound = append(sound, r)
		}
	}
	return sound, troubles
}
