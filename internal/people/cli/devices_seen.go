package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/device/api"
)

// seenFlags are the options of "devices" that ask the gateways.
type seenFlags struct {
	seen   bool
	unseen time.Duration
}

func (f *seenFlags) register(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.seen, "seen", false, "on a voucher, ask the gateways when each device was last seen, and for its release")
	cmd.Flags().Func("unseen", "like --seen, but only the devices that are known not to have been seen for `TIME`, such as 60d", func(text string) error {
		var ok bool
		if f.unseen, ok = parseSpan(text); !ok || f.unseen <= 0 {
			return errors.New("give a length of time such as 60d or 12h")
		}
		return nil
	})
}

func (f *seenFlags) asked() bool { return f.seen || f.unseen > 0 }

// cannotTell reports whether a device may or may not have been seen in the time that was asked about.
func (f *seenFlags) cannotTell(s api.Sighting) bool {
	return s.Unseen == nil || s.OrLater && *s.Unseen < f.unseen.Seconds() && time.Since(s.LastSeen) >= f.unseen
}

// addSightings returns the devices that the flags select, each with its sighting.
func (a *app) addSightings(ctx context.Context, svc api.Service, devices []api.Device, f seenFlags) ([]api.Device, error) {
	seen, err := svc.Seen(ctx)
	if err != nil {
		return nil, err
	}
	var unknown []string
	for i := range devices {
		if devices[i].Sighting = seen.Devices[devices[i].Key]; f.cannotTell(devices[i].Sighting) {
			unknown = append(unknown, devices[i].Name)
		}
	}
	if len(seen.Silent) > 0 {
		a.notef("WARNING: these gateways did not answer: %s.", someOf(seen.Silent, 12))
	}
	if f.unseen == 0 {
		return devices, nil
	}
	if len(unknown) > 0 {
		a.notef("WARNING: it is not known whether these have been seen, so they are not listed: %s.", someOf(unknown, 12))
	}
	return slices.DeleteFunc(devices, func(d api.Device) bool { return d.Unseen == nil || *d.Unseen < f.unseen.Seconds() }), nil
}
