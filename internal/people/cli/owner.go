package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/spelling"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

const ownerHelp = "the `PERSON` who has them: a name, address or staff number"

// tidyOwner returns an owner as the log keeps it, without the differences that nobody can see. "None" is nobody.
func tidyOwner(typed string) string {
	if owner := spelling.Tidy(typed); !strings.EqualFold(owner, "none") {
		return owner
	}
	return ""
}

// parseOwner is tidyOwner for a name that is to be logged. It refuses one that has lost letters, which would be another person's.
func parseOwner(typed string) (string, error) {
	if strings.ContainsRune(typed, utf8.RuneError) {
		return "", fmt.Errorf("the owner %.100q is not UTF-8 (in a spreadsheet, save as \"CSV UTF-8\")", typed)
	}
	return tidyOwner(typed), nil
}

// garbled reports whether a logged owner may be a name that an earlier release read in the wrong encoding.
func garbled(logged, owner string) bool {
	ascii := func(name string) string {
		return strings.Join(strings.FieldsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }), "?")
	}
	return strings.ContainsRune(logged, utf8.RuneError) && logged != owner && strings.EqualFold(ascii(logged), ascii(owner))
}

// ownedBy returns a leaver's devices, with those whose addition waits. A gateway is never among them, since a clinic depends on it.
func (s *sitting) ownedBy(ctx context.Context, owner string) (keys []wire.Key, err error) {
	if owner == "" {
		return nil, usagef("--owner needs a name")
	}
	saved := s.view.Saved()
	for m := range saved.Scan() {
		if garbled(m.Owner, owner) {
			return nil, withNext(fmt.Errorf("the owner of %s is logged as %q, which may be the same person, so nothing was signed", m.Name, m.Owner),
				"correct it with 'qmesh edit %s --owner', or name the devices to remove", m.Name)
		}
		if !strings.EqualFold(m.Owner, owner) {
			continue
		}
		if saved.IsGateway(m) {
			return nil, withNext(fmt.Errorf("%s owns the gateway %s, so nothing was signed", m.Owner, m.Name),
				"give it to someone else with 'qmesh edit %s --owner', or name the devices to remove", m.Name)
		}
		keys = append(keys, m.Key)
	}
	coming, err := s.coming(ctx)
	if err != nil {
		return nil, err
	}
	handovers := handovers(saved, coming, owner)
	if keys = lists.Filter(keys, func(key wire.Key) bool { return handovers[key] == nil }); len(handovers) > 0 {
		s.undone = errors.Join(lists.Map(lists.SortedSet(slices.Collect(maps.Keys(handovers))), func(key wire.Key) error { return handovers[key] })...)
	}
	if s.delegated() && len(keys) > 0 {
		return keys, nil
	}
	for _, a := range arrivals(saved, coming, owner) {
		if s.delegated() {
			return nil, a.beyondADelegate()
		}
		s.notef("This includes %s (key %s), whose addition %s still waits.", a.Name, a.Key.Short(), a.change.Short())
		keys = append(keys, a.Key)
	}
	if len(keys) == 0 {
		return nil, cmp.Or(s.undone, withNext(fmt.Errorf("%w: %.100q owns no device", roster.ErrNotMember, owner), "see 'qmesh devices'"))
	}
	return keys, nil
}

// An arrival is a device whose addition waits.
type arrival struct {
	roster.Member
	change wire.Hash
}

func (a arrival) beyondADelegate() error {
	return withNext(fmt.Errorf("%s is NOT removed, since its addition %s still waits", a.Name, a.change.Short()),
		"run this again once that is accepted, or have the admins run it now")
}

// coming returns the changes that wait, in the queue or for the agents.
func (s *sitting) coming(ctx context.Context) ([]roster.Change, error) {
	outside, err := s.outside(ctx)
	return append(lists.Map(s.view.Survey().Waiting, signer.Item.Change), outside...), err
}

// outside returns the delegates' open requests that have not reached the queue.
func (s *sitting) outside(ctx context.Context) ([]roster.Change, error) {
	if !s.connected() || len(s.view.Saved().Delegations()) == 0 {
		return nil, nil
	}
	requests, err := s.svc.Requests(ctx)
	return s.view.Outside(requests.Open), err
}

// handovers says of each device that some changes give to a person, or take from them, that nobody can tell yet whose it is.
func handovers(saved *roster.Roster, changes []roster.Change, owner string) map[wire.Key]error {
	doubts := map[wire.Key]error{}
	for _, c := range changes {
		for _, e := range saved.Forward(&c).Edit {
			if m, ok := saved.Member(e.Key); ok && e.Owner != nil && strings.EqualFold(*e.Owner, owner) != strings.EqualFold(m.Owner, owner) {
				doubts[e.Key] = withNext(fmt.Errorf("%s is NOT removed, since %s changes the owner of %[1]s, and waits", m.Name, c.ID().Short()),
					"if it is the leaver's, run 'qmesh remove %s'", m.Name)
			}
		}
	}
	return doubts
}

// arrivals returns a person's devices that some changes add.
func arrivals(saved *roster.Roster, changes []roster.Change, owner string) (awaited []arrival) {
	owners, listed := signer.FutureOwners(saved, changes), map[wire.Key]bool{}
	for _, c := range changes {
		for _, m := range c.Add {
			if strings.EqualFold(cmp.Or(m.Owner, owners[m.Key]), owner) && saved.Name(m.Key) == "" && !listed[m.Key] {
				awaited, listed[m.Key] = append(awaited, arrival{m, c.ID()}), true
			}
		}
	}
	return awaited
}

// checkLeft fails if a delegate's removal of a leaver has had to leave a device out. A delegate can name only members.
func (s *sitting) checkLeft(ctx context.Context, owner string, asked []wire.Key) error {
	if !s.delegated() {
		return nil
	}
	for m := range s.view.Saved().Scan() {
		if strings.EqualFold(m.Owner, owner) && !s.ledger.Barred(m.Key) && !slices.Contains(asked, m.Key) && s.undone == nil {
			return withNext(fmt.Errorf("%s is NOT removed", m.Name), "run this again")
		}
	}
	coming, err := s.coming(ctx)
	if awaited := arrivals(s.view.Saved(), coming, owner); len(awaited) > 0 {
		return awaited[0].beyondADelegate()
	}
	return err
}

// checkNamesakes fails if a delegate has asked to add another device under a name that was to be removed.
func (s *sitting) checkNamesakes(ctx context.Context, names []string, asked []wire.Key) error {
	outside, err := s.outside(ctx)
	for _, c := range outside {
		for _, m := range c.Add {
			if slices.Contains(names, m.Name) && !slices.Contains(asked, m.Key) {
				return withNext(fmt.Errorf("another %s is NOT removed, since its addition %s still waits", m.Name, c.ID().Short()),
					"if you meant that one, have the admins run 'qmesh remove %s'", m.Key)
			}
		}
	}
	return err
}
