package console

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/console/browser"
)

// A laggard is a coop in which every removal is complete but that of entry open, until healed is set.
// Its log is short of the coop's by behind entries.
type laggard struct {
	coop
	healed atomic.Bool
	open   uint64
	behind atomic.Uint64
}

func (l *laggard) Status(ctx context.Context) (api.Status, error) {
	s, err := l.coop.Status(ctx)
	s.Position -= l.behind.Load()
	s.Members = 5000 // so that the page counts three removals by itself
	return s, err
}

func (l *laggard) Receipts(ctx context.Context, device string) (api.Receipts, error) {
	if device == "slow" {
		<-ctx.Done()
	}
	var key wire.Key
	if key.UnmarshalText([]byte(device)) != nil {
		return api.Receipts{}, errors.New("two devices have had that name")
	}
	if key == wire.Key(wire.Digest("removed", l.open)) && !l.healed.Load() {
		return api.Receipts{Key: key, Signed: admins[:6], Missing: admins[6:]}, nil
	}
	return api.Receipts{Key: key, Signed: admins}, nil
}

func openRemovals(t *testing.T, d Device) *browser.Tab {
	tab, url := open(t, d)
	tab.Go(url + "/#token=" + token)
	tab.Click("Removals")
	return tab
}

func TestAnUnfinishedRemovalIsMarkedUntilItIsComplete(t *testing.T) {
	t.Parallel()
	l := &laggard{open: 24_990}
	tab := openRemovals(t, l)
	tab.See("Unfinished removals\nphone-24990: 6 of 9", "phone-25000: complete", "phone-24980: complete", "phone-24900: not counted")
	l.healed.Store(true)
	tab.See("phone-24990: complete")
	tab.Miss("Unfinished")
}

func TestAnUnfinishedRemovalOutlastsAHundredLaterOnes(t *testing.T) {
	t.Parallel()
	l := &laggard{open: 23_800}
	l.behind.Store(1200)
	tab := openRemovals(t, l)
	tab.See("phone-23800: 6 of 9")
	l.behind.Store(0)
	tab.See("phone-24010", "phone-23800: 6 of 9")
}

func TestASecondLookUpDropsTheFirstOnesCount(t *testing.T) {
	t.Parallel()
	tab := openRemovals(t, new(laggard))
	tab.See("cut off at 9 of 9")
	tab.Do(chromedp.SendKeys("#removed", "slow\r"))
	if text := tab.Text(); strings.Contains(text, "9 of 9") {
		t.Error(text)
	}
}

// An unsealed has cut off a device that its log still lists.
type unsealed struct{ laggard }

func (u *unsealed) Status(ctx context.Context) (api.Status, error) {
	s, err := u.laggard.Status(ctx)
	s.Barred = []string{"phone-25000"}
	return s, err
}

func (u *unsealed) Barred(context.Context) ([]Barred, error) {
	return []Barred{{Name: "phone-25000", Key: wire.Key(wire.Digest("removed", u.open))}}, nil
}

func TestARemovalThatIsNotLoggedIsToldFromItsNamesakes(t *testing.T) {
	t.Parallel()
	openRemovals(t, new(unsealed)).See("cut off at 6 of 9", "phone-25000: 6 of 9", "phone-25000: complete")
}
