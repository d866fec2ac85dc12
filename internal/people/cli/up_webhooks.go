package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"qmesh/internal/device/notify"
)

func (u *upFlags) webhooks(a *app) (hooks []notify.Hook, err error) {
	switch {
	case u.config.NotifyEvery <= 0:
		return nil, errors.New("--notify-every must be more than 0")
	case len(u.links) == 0:
		u.links = make([]string, len(u.hooks))
	case len(u.links) != len(u.hooks):
		return nil, errors.New(`give one --notify-link for each --notify, or "" for one that has no page`)
	}
	for i, target := range u.hooks {
		hook, err := a.webhook(target, u.links[i])
		if err != nil {
			return nil, err
		}
		hooks = append(hooks, hook)
	}
	return hooks, nil
}

// webhook reads a URL from a file, since every user can read a command line. A URL in its place is taken as it is.
// Care must not stop for a file that is missing or wrong, as in a rebuilt state directory, so the daemon warns and reads that again.
func (a *app) webhook(target, link string) (notify.Hook, error) {
	if strings.Contains(target, "://") {
		a.notef("WARNING: every user of this machine can read a --notify URL as the daemon starts. Put it in a file that only the daemon can read, and give that.")
		return notify.NewHook(conceal(target), link)
	}
	hook := notify.FromFile(target, func() (notify.Hook, error) {
		text, err := a.readText(target)
		if cause, ok := errors.AsType[*fs.PathError](err); ok { // which would show a mistyped URL
			return notify.Hook{}, fmt.Errorf("--notify takes a file that holds a URL that starts with https:// or http://: %w", cause.Err)
		} else if err != nil {
			return notify.Hook{}, err
		}
		return notify.NewHook(strings.TrimSpace(text), link)
	})
	if mistyped := !filepath.IsAbs(target) && !exists(target); mistyped {
		return hook, hook.Unread()
	}
	return hook, nil
}
