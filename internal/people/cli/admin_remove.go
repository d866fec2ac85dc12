package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/outcome"
)

func (a *app) removeCommand() *cobra.Command {
	var stolen bool
	var from, owner string
	cmd := a.signing(&cobra.Command{
		Use:   "remove {DEVICE... | --from FILE | --owner PERSON}",
		Short: "Propose cutting devices off for good",
		Long: `Propose and sign the removal of devices, and print its id. They are cut off
everywhere as soon as a quorum of admins has run this command or approved its id,
even while the log is frozen or the vouchers are out of reach. A removed key
never returns. A DEVICE is a name, an address or a key. A name that a device lost
in the last 7 days is refused if another has it now, with their keys to choose from.

With --from, a file names more devices, one on each line. One change can remove
thousands, and the other admins then approve its one id.

With --owner, one change removes all of a leaver's devices.

To retire a voucher, run "qmesh voucher remove" first.`,
		Example: "  qmesh remove clinic-a-phone-3 --reason 'left on a bus' --key admin1.key",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("owner") {
				return operands()(cmd, args)
			} else if from != "" {
				return nil
			}
			return operands("DEVICE...")(cmd, args)
		},
		ValidArgsFunction: a.completeDevices,
		PreRun:            a.verified.hurry,
	}, func(ctx context.Context, s *sitting, args []string) error {
		listed, err := a.readDevices(from)
		if err != nil {
			return err
		}
		args = slices.Concat(args, listed)
		keys, err := s.findAll(ctx, args)
		if len(args) == 0 {
			keys, err = s.ownedBy(ctx, tidyOwner(owner))
			s.reason = removal.LeaverReason(tidyOwner(owner), s.reason)
			err = cmp.Or(err, roster.CheckReason(s.reason))
		}
		if err != nil {
			return err
		}
		if len(args) > 0 {
			s.undone = s.checkNamesakes(ctx, args, keys)
		}
		left, done := s.skipRemoved(args, keys)
		if len(left) == 0 {
			if err := s.confirmRemoved(ctx, done); err != nil {
				return err
			}
			s.trackRemoved(keys)
			return nil
		}
		err = s.remove(ctx, signer.Proposal{Change: roster.Change{Remove: left}, Stolen: stolen})
		if len(args) == 0 {
			s.undone = errors.Join(s.undone, s.checkLeft(ctx, tidyOwner(owner), left))
		}
		if err != nil {
			return err
		}
		return s.confirmRemoved(ctx, done)
	})
	cmd.Flags().BoolVar(&stolen, "stolen", false, "remove a voucher even if that stops the log and the leases until a reseat")
	cmd.Flags().StringVar(&from, "from", "", "read devices from a `FILE`, one on each line, or from standard input for -")
	cmd.Flags().StringVar(&owner, "owner", "", "remove every device of a `PERSON` who has left")
	cmd.MarkFlagsMutuallyExclusive("owner", "from")
	return cmd
}

// readDevices returns the lines of a file, if one is named. A spreadsheet may have saved them as one column of CSV.
func (a *app) readDevices(file string) (devices []string, err error) {
	if file == "" {
		return nil, nil
	}
	text, err := a.readText(file)
	if err != nil {
		return nil, err
	}
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if device := strings.TrimFunc(line, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`",;`, r) }); device != "" {
			devices = append(devices, device)
		}
	}
	if len(devices) == 0 {
		return nil, withNext(fmt.Errorf("%s lists no device", file), "put one name, address or key on each line")
	}
	return devices, nil
}

// remove proposes a removal, or joins it.
func (s *sitting) remove(ctx context.Context, p signer.Proposal) error {
	if n := len(p.Change.Remove); n > removal.MaxKeys { // which the signature would refuse, half a minute later
		return fmt.Errorf("%w: one change removes at most %d devices, and this names %d", wire.ErrOversized, removal.MaxKeys, n)
	}
	if err := s.readFor(ctx, p.Change); err != nil {
		return err
	}
	item, err := s.prepare(p)
	if err != nil {
		return lockoutAdvice(err)
	}
	if !p.Stolen {
		if err := s.checkRemoval(ctx, item); err != nil {
			return err
		}
	}
	return s.publish(ctx, item)
}

// trackRemoved stands in for the signing of a removal that the log holds already.
func (s *sitting) trackRemoved(keys []wire.Key) {
	c := roster.Change{Remove: keys}
	s.printf("%s", signer.ID(&c).Short())
	s.track(outcome.Subject{ID: signer.ID(&c), Change: c, From: s.began + 1})
}

// skipRemoved returns the keys that the log has yet to remove, and the names that were given for the others.
func (s *sitting) skipRemoved(args []string, keys []wire.Key) (left []wire.Key, names []string) {
	r := s.ledger.Roster()
	for _, key := range keys {
		if _, gone := r.Removed(key); gone {
			s.notef("The log has removed %s already (key %s).", signer.DeviceName(r, key), key.Short())
		} else {
			left = append(left, key)
		}
	}
	if len(left) == len(keys) {
		return left, nil
	}
	for _, arg := range args {
		if found := policy.Candidates(r, arg); len(found) == 1 && found[0].Member == nil && policy.Keyed(r, arg) == nil {
			names = append(names, arg)
		}
	}
	return left, names
}

// confirmRemoved fails unless some names still mean only removed devices. A key is
// removed for good, but its name may have gone to a new device of which this one has not heard.
func (s *sitting) confirmRemoved(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	if err := s.upToDate(ctx); err != nil {
		return withNext(fmt.Errorf("nothing was signed for %s, and a newer device may have taken the name: %w", someOf(names, 3), err),
			"run this at a connected device, or give the whole key of the device to remove")
	}
	_, err := s.findAll(ctx, names)
	return err
}
