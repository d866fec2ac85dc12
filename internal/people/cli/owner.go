package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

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
	for _, item := range s.view.Survey().Waiting {
		for _, e := range saved.Forward(new(item.Change())).Edit {
			if e.Owner != nil && strings.EqualFold(*e.Owner, owner) != slices.Contains(keys, e.Key) {
				s.notef("WARNING: %s changes the owner of %s, and waits. This removal goes by the owner before it.", item.ID, saved.Label(e.Key))
			}
		}
	}
	awaited, err := s.awaitedBy(ctx, owner)
	if err != nil {
		return nil, err
	}
	if s.delegated() && len(keys) > 0 {
		return keys, nil
	}
	for _, a := range awaited {
		if s.delegated() {
			return nil, a.beyondADelegate()
		}
		s.notef("This includes %s (key %s), whose addition %s still waits.", a.Name, a.Key.Short(), a.change.Short())
		keys = append(keys, a.Key)
	}
	if len(keys) == 0 {
		return nil, withNext(fmt.Errorf("%w: %.100q owns no device", roster.ErrNotMember, owner), "see 'qmesh devices'")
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

// awaitedBy returns a person's devices whose addition waits, in the queue or for the agents.
func (s *sitting) awaitedBy(ctx context.Context, owner string) (awaited []arrival, _ error) {
	var changes []roster.Change
	for _, item := range s.view.Survey().Waiting {
		changes = append(changes, item.Change())
	}
	saved := s.view.Saved()
	if s.connected() && len(saved.Delegations()) > 0 {
		requests, err := s.svc.Requests(ctx)
		if err != nil {
			return nil, err
		}
		for _, r := range requests.Open {
			changes = append(changes, *r.Change)
		}
	}
	owners, listed := signer.FutureOwners(saved, changes), map[wire.Key]bool{}
	for _, c := range changes {
		for _, m := range c.Add {
			if strings.EqualFold(cmp.Or(m.Owner, owners[m.Key]), owner) && saved.Name(m.Key) == "" && !listed[m.Key] {
				awaited, listed[m.Key] = append(awaited, arrival{m, c.ID()}), true
			}
		}
	}
	return awaited, nil
}

// checkLeft fails if a delegate's removal of a leaver has had to leave a device out. A delegate can name only members.
func (s *sitting) checkLeft(ctx context.Context, owner string, asked []wire.Key) error {
	if owner == "" || !s.delegated() {
		return nil
	}
	for m := range s.view.Saved().Scan() {
		if strings.EqualFold(m.Owner, owner) && !s.ledger.Barred(m.Key) && !slices.Contains(asked, m.Key) {
			return withNext(fmt.Errorf("%s is NOT removed", m.Name), "run this again")
		}
	}
	awaited, err := s.awaitedBy(ctx, owner)
	if len(awaited) > 0 {
		return awaited[0].beyondADelegate()
	}
	return err
}
