package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/people/words"
)

func (a *app) pingCommand() *cobra.Command {
	var (
		times             uint
		interval, timeout time.Duration
	)
	cmd := &cobra.Command{
		Use:   "ping DEVICE",
		Short: "Send an echo through the tunnel, and show its path",
		Long: `Sends an echo request through the tunnel, in TUN and userspace mode alike. DEVICE
is a name, an address or a key. It fails if no request is answered.`,
		Example: `  qmesh ping clinic-a-archive
  qmesh ping clinic-a-archive --count 10`,
		Args:              operands("DEVICE"),
		ValidArgsFunction: a.completeDevices,
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, args []string) error {
			if times == 0 || timeout <= 0 {
				return usagef("--count and --timeout must be more than 0")
			}
			answered, err := false, error(nil)
			for i := range times {
				if i > 0 && wait.For(ctx, interval) != nil {
					break
				}
				if err = a.pingOnce(ctx, svc, args[0], timeout); err == nil {
					answered = true
				} else if times > 1 && ctx.Err() == nil {
					a.notef("%v", err)
				}
			}
			if answered {
				return nil
			} else if errors.Is(err, roster.ErrNotMember) || errors.Is(err, replica.ErrNoLog) {
				return err
			}
			return withNext(err, "see 'qmesh why %s'", args[0])
		}),
	}
	cmd.Flags().UintVarP(&times, "count", "c", 1, "send `N` requests")
	cmd.Flags().DurationVar(&interval, "interval", time.Second, "time between requests")
	cmd.Flags().DurationVar(&timeout, "timeout", 5*time.Second, "time to wait for each answer")
	return a.withJSON(cmd)
}

func (a *app) pingOnce(ctx context.Context, svc api.Service, device string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pong, err := svc.Ping(ctx, device)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no answer from %s in %s", device, timeout)
	} else if err != nil {
		return err
	}
	return report(a, pong, func() {
		a.printf("%s (%s) answered in %s, %s", pong.Device, pong.Address, pong.Time.Round(10*time.Microsecond), pong.Path)
	})
}

func (a *app) whyCommand() *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use:   "why [A] B[:PORT[/PROTO]]",
		Short: "Explain why one device can or can't reach another",
		Long: `Goes through what decides whether A reaches B: membership, rules, leases, the path,
and what the daemons at both ends know of their machines. A is this device unless
given. PROTO is tcp, the default, or udp.

It says "can reach" only once it has seen that. So from this device it opens and
closes a connection to a TCP port, or with no port sends an echo. If this device
is tagged qmesh-support, it has A try a TCP port. Every answer exits with 0;
scripts read "allowed" and "reach" from --json.`,
		Example: `  qmesh why clinic-a-archive
  qmesh why reception-phone clinic-a-archive:104
  qmesh why clinic-a-laptop 192.168.7.20:161/udp`,
		Args:              operands("B", "[B]"),
		ValidArgsFunction: a.completeDevices,
		RunE: func(cmd *cobra.Command, args []string) error {
			target := args[len(args)-1]
			q, err := parseFlow(target)
			if err != nil {
				return err
			}
			err = a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
				if q.From = args[0]; len(args) == 1 {
					s, err := svc.Status(ctx)
					if err != nil {
						return err
					}
					q.From = s.Name
				}
				e, err := svc.Why(ctx, q)
				if err != nil {
					return err
				}
				return report(a, e, func() { a.printExplanation(q.From, target, e) })
			})(cmd, args)
			n, told := a.noticeInstead(cmd.Context(), err, q)
			if !told || !n.Blocked || len(args) > 1 {
				return err
			}
			e := api.Explanation{Reach: api.ReachBlocked, Steps: []api.Step{{Topic: "lease", Text: n.Warnings[0]}}}
			if !n.Member {
				e.Steps[0].Topic = "membership"
			}
			return report(a, e, func() { a.printExplanation(n.Name, target, e) })
		},
	})
}

// noticeInstead returns what the daemon tells a user who was refused its socket, if it has anything to tell.
func (a *app) noticeInstead(ctx context.Context, refusal error, q api.WhyQuery) (api.NoticeFor, bool) {
	if !errors.Is(refusal, fs.ErrPermission) {
		return api.NoticeFor{}, false
	}
	n, err := api.Visit(a.state).Notice(ctx, q)
	return n, err == nil && len(n.Warnings) > 0
}

func parseFlow(text string) (api.WhyQuery, error) {
	q, err := words.ParseFlow(text)
	if err != nil {
		return q, usageError{err}
	}
	return q, nil
}

func (a *app) printExplanation(from, to string, e api.Explanation) {
	switch {
	case !e.Allowed && e.Reach == api.ReachUnknown:
		a.printf("%s cannot reach %s that way, but may get there by another", from, to)
	case !e.Allowed:
		a.printf("%s cannot reach %s", from, to)
	case e.Reach == api.ReachSeen:
		a.printf("%s can reach %s", from, to)
	case e.Reach == api.ReachClosed:
		a.printf("%s gets through to %s, but the port is closed", from, to)
	default:
		a.printf("%s is allowed to connect to %s, but whether that works is not known", from, to)
	}
	t := newTable(a.Stdout)
	for _, step := range e.Steps {
		mark := "  ok"
		if !step.OK {
			mark = "  NO"
		} else if step.Unknown {
			mark = "  ?"
		}
		t.row(mark, step.Topic, step.Text)
	}
	if skipped := skippedChecks(e); skipped != "" {
		t.row("  ?", "skipped", skipped+" were not checked, so they may be in the way too")
	}
	t.flush()
}

// skippedChecks names what follows the step at which an explanation stopped.
func skippedChecks(e api.Explanation) string {
	if e.Allowed || len(e.Steps) == 0 || slices.ContainsFunc(e.Steps, func(s api.Step) bool { return s.Topic == "path" }) {
		return ""
	}
	const rest = "the path and the machines"
	return map[string]string{"membership": "the rules, the leases, " + rest, "rule": "the leases, " + rest, "lease": rest}[e.Steps[len(e.Steps)-1].Topic]
}

func (a *app) watchCommand() *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use:   "watch",
		Short: "Print events as they happen",
		Long: `Prints a line for each event until interrupted. The first is "watching", and none
after it is missed: if the daemon stops or the reader falls behind, watch fails.`,
		Example: `  qmesh watch
  qmesh watch --json`,
		Args: operands(),
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, _ []string) error {
			err := svc.Watch(ctx, a.printEvent)
			if ctx.Err() != nil {
				return nil
			}
			return err
		}),
	})
}

func (a *app) printEvent(e view.Event) error {
	return report(a, e.Line(), func() {
		words := []string{e.Time.Local().Format("2006-01-02 15:04:05.000"), string(e.Kind), e.ID, e.Device}
		if e.Position > 0 {
			words = append(words, fmt.Sprint("position ", e.Position))
		}
		words = append(words, string(e.Reason), e.Detail)
		a.printf("%s", strings.Join(strings.Fields(strings.Join(words, " ")), " "))
	})
}

func (a *app) peerCommand() *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use:   "peer HOST:PORT",
		Short: "Give the daemon one address to sync from",
		Long: `Has the daemon sync with whichever device of this log is at an address. Use it
when every peer that this device knew has gone or moved. The address is not
trusted: whatever comes from it is verified.`,
		Example: "  qmesh peer 192.0.2.7:41820",
		Args:    operands("HOST:PORT"),
		RunE: a.onDaemon(func(ctx context.Context, svc api.Service, args []string) error {
			key, err := svc.AddPeer(ctx, args[0])
			if err != nil {
				return withNext(err, "check the address, and that qmesh runs there")
			}
			found := struct {
				Key wire.Key `json:"key"`
			}{key}
			return report(a, found, func() { a.printf("syncing with key %s at %s", key.Short(), args[0]) })
		}),
	})
}
