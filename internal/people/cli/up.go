package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/crowd"
	"qmesh/internal/base/quiet"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/device/host/guard"
	"qmesh/internal/device/notify"
	"qmesh/internal/device/userspace"
	"qmesh/internal/network/transport"
	"qmesh/internal/people/metrics"
)

type upFlags struct {
	config            daemon.Config
	listen, metrics   string
	forwards, exposes []string
	hooks, links      []string
	level             slog.Level
}

func (a *app) upCommand() *cobra.Command { return a.upCommandFor(new(upFlags)) }

func (a *app) upCommandFor(u *upFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run the daemon in the foreground",
		Long: `Runs this device until interrupted, and logs to standard error. A device that
the admins have not added yet waits for them.

It makes a TUN interface, which needs root or CAP_NET_ADMIN. With --userspace it
needs neither, and programs use --forward, --expose and --socks5 instead.`,
		Example: `  sudo qmesh up
  qmesh up --userspace --forward tcp/127.0.0.1:8080=clinic-a-archive:80
  qmesh up --userspace --expose tcp/80=127.0.0.1:8000 --socks5 127.0.0.1:1080`,
		Args: operands(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := u.parse(a); err != nil {
				return usageError{err}
			}
			return a.up(cmd.Context(), u)
		},
	}
	f, t := cmd.Flags(), &u.config.Tunnel
	f.StringVar(&u.listen, "listen", "", fmt.Sprintf("listen on `ADDR:PORT` (default: the endpoint's port, or %d)", transport.DefaultPort))
	f.StringArrayVar(&u.config.Endpoints, "endpoint", nil, endpointHelp+"; replaces those given to init or join")
	f.BoolVar(&t.Userspace, "userspace", !guard.Available, "use no TUN interface, and need no root")
	f.StringArrayVar(&u.forwards, "forward", nil, "carry a local port into the mesh: `PROTO/LOCAL:PORT=DEVICE:PORT`; repeatable")
	f.StringArrayVar(&u.exposes, "expose", nil, "carry a mesh port out to a host: `PROTO/PORT=HOST:PORT`; repeatable")
	f.StringVar(&t.Socks5, "socks5", "", "serve a SOCKS5 proxy into the mesh on `ADDR:PORT`")
	f.StringVar(&t.DNS, "dns", "", "also answer mesh names on `ADDR:PORT`")
	f.StringVar(&t.Interface, "interface", "", "call the TUN interface `NAME` (default qmesh0)")
	f.IntVar(&t.MTU, "mtu", 0, "the tunnels' MTU in `BYTES` (default 1280)")
	f.TextVar(&t.Uplink, "uplink", t.Uplink, "send off the LAN at no more than `RATE`, like 10mbit; auto learns it, and off does not")
	f.BoolVar(&u.config.NoDSCP, "no-dscp", false, "show routers no marks of priority, such as a call's")
	f.BoolVar(&u.config.SharesTCP, "share-tcp", false, "leave the ports of tcp:// endpoints to another program, which passes them on to the port of --listen")
	f.StringVar(&u.metrics, "metrics", "", "serve Prometheus metrics on `ADDR:PORT`")
	f.StringArrayVar(&u.hooks, "notify", nil, "POST what needs an admin, until it is settled, to the URL in `FILE`; repeatable")
	f.StringArrayVar(&u.links, "notify-link", nil, "have notifications open the page at `URL`; one for each --notify, in order")
	f.DurationVar(&u.config.NotifyEvery, "notify-every", notify.DefaultEvery, "time before a report or a removal is first posted again")
	f.TextVar(&u.level, "log-level", slog.LevelInfo, "log at `LEVEL` and above: debug, info, warn or error")
	f.BoolVar(&a.json, "json", false, "log in JSON")
	return cmd
}

func (u *upFlags) parse(a *app) (err error) {
	if u.listen != "" {
		if strings.HasPrefix(u.listen, ":") {
			u.listen = "[::]" + u.listen
		}
		if u.config.Listen, err = netip.ParseAddrPort(u.listen); err != nil {
			return fmt.Errorf("cannot read --listen %.80q: write it like 0.0.0.0:%d", u.listen, transport.DefaultPort)
		}
	}
	if !u.config.Tunnel.Userspace && !guard.Available {
		return fmt.Errorf("%w, so a TUN interface is not safe here: leave out --userspace=false, and use --forward, --expose or --socks5", guard.ErrNone)
	}
	if t := u.config.Tunnel; t.Userspace && t.Interface != "" { // which must not keep a service from starting
		a.notef("WARNING: --interface does nothing with --userspace.")
	}
	if u.config.Hooks, err = u.webhooks(a); err != nil {
		return err
	}
	if u.config.Tunnel.Forwards, err = parseAll(u.forwards, userspace.ParseForward); err != nil {
		return err
	}
	u.config.Tunnel.Exposes, err = parseAll(u.exposes, userspace.ParseExpose)
	return err
}

func parseAll[T any](texts []string, parse func(string) (T, error)) (all []T, err error) {
	for _, text := range texts {
		v, err := parse(text)
		if err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	return all, nil
}

// daemonLog returns a logger on standard error. Its reader may stall or exit, and the daemon runs on.
func (a *app) daemonLog(level slog.Level) (logger *slog.Logger, flush func()) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Ignore would be inherited by nft and the like
	spool := quiet.NewSpool(a.Stderr, func(lines int) { logger.Warn("the log was not being read, and has lost lines", "lines", lines) })
	options := &slog.HandlerOptions{Level: level}
	var format slog.Handler = slog.NewTextHandler(spool, options)
	if a.json {
		format = slog.NewJSONHandler(spool, options)
	}
	logs := quiet.New(format)
	return slog.New(logs), func() {
		logs.Flush()
		spool.Flush(3 * time.Second)
	}
}

func (a *app) up(ctx context.Context, u *upFlags) (err error) {
	logger, flush := a.daemonLog(u.level)
	defer flush()

	config := u.config
	config.Dir, config.Logger, config.Abandon = a.state, logger, ctx.Done()
	config.Version, config.Attended = currentVersion(), u.metrics != ""
	config.Hooks = append(config.Hooks, deskHooks(a.state)...)
	if a.Configure != nil {
		a.Configure(&config)
	}
	config.Waiting = make(chan struct{}, 1)
	starting, started := context.WithCancel(context.WithoutCancel(ctx))
	go watchStart(starting, logger, config.Waiting, func() { flush(); os.Exit(exitFailure) })
	d, err := daemon.Start(config)
	if started(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	if u.metrics != "" {
		stop, err := serveMetrics(ctx, d, u.metrics)
		defer stop()
		if err != nil {
			return err
		}
	}
	if s, err := d.Status(ctx); err == nil {
		config.Logger.Info("running", "device", s.Name, "standing", standing(&s), "listen", s.Listen, "version", currentVersion())
	}
	select {
	case <-ctx.Done():
	case <-d.Done():
	}
	return nil // closing gives the cause
}

// serveMetrics waits for a port that is taken, and for an address that the machine does not have yet, such as its mesh address.
func serveMetrics(ctx context.Context, d *daemon.Daemon, address string) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	var trying sync.WaitGroup
	err = d.Side().Start(ctx, &trying, "--metrics "+address, func() error {
		l, err := listenHTTP(ctx, address)
		if err == nil {
			context.AfterFunc(ctx, serveHTTP(l, metrics.Handler(d)))
		}
		return err
	})
	return func() {
		cancel()
		trying.Wait()
	}, err
}

// listenHTTP takes an address with no host to mean loopback, not every interface.
func listenHTTP(ctx context.Context, addr string) (net.Listener, error) {
	if strings.HasPrefix(addr, ":") {
		addr = "127.0.0.1" + addr
	}
	l, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
	return l, withNext(err, "give a free address, like 127.0.0.1:9747")
}

// serveHTTP serves until stop is called, with bounds on what a client can hold.
func serveHTTP(l net.Listener, h http.Handler) (stop func()) {
	const maxConnections = 64
	server := &http.Server{Handler: h, ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, MaxHeaderBytes: 32 << 10}
	server.ConnState = crowd.Limit(maxConnections, crowd.Site)
	go func() { _ = server.Serve(l) }() // it ends only by stop
	return func() { _ = server.Close() }
}

func (a *app) metricsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "metrics",
		Short:   "Print Prometheus metrics once",
		Long:    `Prints what "qmesh up --metrics ADDR:PORT" serves, for a textfile collector.`,
		Example: "  qmesh metrics > qmesh.prom",
		Args:    operands(),
		RunE: func(cmd *cobra.Command, args []string) error {
			page := metrics.Unanswered()
			err := a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
				s, err := svc.Status(ctx)
				if err == nil {
					page = metrics.Format(&s)
				}
				return err
			})(cmd, args)
			_, unwritten := a.Stdout.Write(page)
			return errors.Join(err, unwritten)
		},
	}
}
