package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/notify"
	"qmesh/internal/people/desk"
)

const (
	// deskDefaults is read by the packaged service, and deskHookFile, in the state directory, by "qmesh up".
	deskDefaults = "/etc/default/qmesh-desk"
	deskHookFile = "desk-notify"
	// certificatePatience is for an authority to call back and issue.
	certificatePatience = 90 * time.Second
)

// A deskHook is the topic at which a desk's admin is notified, and the page that a notification opens.
type deskHook struct {
	URL  string `json:"url"`
	Link string `json:"link"`
}

// readDeskHook returns an empty one if there is none.
func readDeskHook(dir string) (hook deskHook, err error) {
	name := filepath.Join(dir, deskHookFile)
	data, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return hook, nil
	} else if err == nil {
		err = json.Unmarshal(data, &hook)
	}
	return hook, withNext(err, "delete %s, and run 'qmesh desk --install' again", name)
}

// deskHooks returns what a daemon is to notify for the desk beside it.
func deskHooks(dir string) []notify.Hook {
	if stored, err := readDeskHook(dir); err == nil && stored.URL == "" {
		return nil
	}
	return []notify.Hook{notify.FromFile(filepath.Join(dir, deskHookFile), func() (notify.Hook, error) {
		stored, err := readDeskHook(dir)
		if err != nil {
			return notify.Hook{}, errors.New(failureLine(err))
		}
		return notify.NewHook(stored.URL, stored.Link)
	})}
}

// plainArgument is what the service manager passes on as it is.
var plainArgument = regexp.MustCompile(`^[\w@+=:,./\[\]-]+$`)

func (o deskOptions) serviceArguments(admin string) (string, error) {
	args := []string{admin}
	for _, flag := range [][2]string{{"url", o.url}, {"listen", o.listen}, {"acme", o.acme}, {"cert", o.cert}, {"cert-key", o.certKey}, {"signer", o.signer}} {
		isFile := flag[0] == "signer" || strings.HasPrefix(flag[0], "cert")
		switch {
		case flag[1] == "":
		case !plainArgument.MatchString(flag[1]) || isFile && !filepath.IsAbs(flag[1]):
			return "", usagef("a service cannot take --%s %.80q: use no spaces or quotes, and a file's full path", flag[0], flag[1])
		default:
			args = append(args, "--"+flag[0]+"="+flag[1])
		}
	}
	if o.agent {
		args = append(args, "--agent")
	}
	return strings.Join(args, " "), roster.CheckName(admin)
}

// installDesk has the packaged services run a desk and notify its admin. Running it again changes only what differs.
func (a *app) installDesk(ctx context.Context, site *desk.Site, admin string, o deskOptions) error {
	args, err := o.serviceArguments(admin)
	switch {
	case err != nil:
		return err
	case a.state != serviceState || os.Geteuid() != 0:
		return usagef("--install needs sudo, and the packaged service in %s", serviceState)
	}
	if _, err := store.LoadIdentity(a.state); err != nil {
		return err
	}
	if err := o.checkCertificate(site); err != nil {
		return err
	}
	if other := desk.Admin(a.state); other != "" && other != admin {
		return fmt.Errorf("%w: this machine is paired with the browser of %s", roster.ErrSharedDesk, other)
	}
	if other := otherAgentsAdmin(admin); other != "" {
		return withNext(fmt.Errorf("%w: this machine holds the key of %s", roster.ErrSharedDesk, other), "once that key is retired, delete %s", agentKeyDir)
	}
	hook, changed, err := a.planDeskHook(site, o)
	if err == nil && o.afresh {
		err = cmp.Or(desk.ShutOut(a.state, admin), a.passkeyStays(o))
	}
	showLink := func() error { return a.showLink(site, admin) }
	if err == nil && o.agent {
		showLink, err = a.installDesksAgent(ctx, site, admin, o)
	}
	if err == nil {
		err = store.WriteFile(deskDefaults, fmt.Appendf(nil, "# Written by 'qmesh desk --install'.\nQMESH_DESK=%q\n", args))
	}
	if err == nil && changed {
		err = a.applyDeskHook(ctx, hook)
	}
	if err == nil {
		err = errors.Join(systemctl(ctx, "enable", "qmesh"), systemctl(ctx, "start", "qmesh"),
			systemctl(ctx, "enable", "qmesh-desk"), systemctl(ctx, "restart", "qmesh-desk"))
	}
	if err == nil {
		a.notef("Waiting for the desk to start.")
		err = cmp.Or(awaitDesk(ctx, site, o.listen), becomeOwner(a.state))
	}
	if err == nil {
		err = showLink()
	}
	if err == nil && hook.URL != "" {
		a.notef("In the ntfy app on that phone, subscribe to this topic, and keep it secret:")
		a.printf("%s", hook.URL)
	}
	return err
}

// planDeskHook keeps the topic that the admin has subscribed to, unless the server is another or the phone is lost.
func (a *app) planDeskHook(site *desk.Site, o deskOptions) (hook deskHook, changed bool, err error) {
	old, err := readDeskHook(a.state)
	had := old.URL[:strings.LastIndex(old.URL, "/")+1]
	server := had
	if o.notify != "" {
		server = strings.TrimSuffix(o.notify, "/") + "/"
	}
	if err != nil || server == "" {
		return hook, false, err
	}
	hook = deskHook{URL: old.URL, Link: site.URL.String()}
	if server != had || o.afresh {
		hook.URL = server + "qmesh-" + strings.ToLower(rand.Text())
	}
	_, err = notify.NewHook(hook.URL, hook.Link)
	return hook, hook != old, err
}

// applyDeskHook restarts the daemon, whose service gives it the file.
func (a *app) applyDeskHook(ctx context.Context, hook deskHook) error {
	data, _ := json.Marshal(hook) // it is only strings
	if err := store.WriteFile(filepath.Join(a.state, deskHookFile), data); err != nil {
		return err
	}
	return systemctl(ctx, "restart", "qmesh")
}

func systemctl(ctx context.Context, verb, unit string) error {
	if out, err := exec.CommandContext(ctx, "systemctl", verb, unit).CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl %s %s: %w: %s", verb, unit, err, strings.TrimSpace(string(out)))
	}
	return nil
}

// awaitDesk returns once the desk on this machine answers, and so has a certificate if it needs one.
func awaitDesk(ctx context.Context, site *desk.Site, listen string) error {
	ctx, cancel := context.WithTimeout(ctx, certificatePatience)
	defer cancel()
	for wait.For(ctx, time.Second/4) == nil {
		if site.AnswersAt(ctx, deskAddress(site, listen)) {
			return nil
		}
	}
	next := fmt.Sprintf("check that %s leads to this machine on port 443", site.URL.Hostname())
	if site.Local() {
		next = "check that no other program has its port"
	}
	return withNext(errors.New("the desk has not started, though its service will keep trying"), "%s, run this again, and see 'journalctl -u qmesh-desk'", next)
}
