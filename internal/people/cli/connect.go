package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/spf13/cobra"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
)

// connect reaches the daemon, or opens the state directory if none is running.
func (a *app) connect() (api.Service, error) { return daemon.Connect(a.state) }

// dial reaches only a running daemon. Commands that last use it, because no
// daemon could start while they held the state directory.
func (a *app) dial() (api.Service, error) {
	client, err := api.Dial(a.state)
	if errors.Is(err, api.ErrNotRunning) {
		if _, err := store.LoadIdentity(a.state); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, err
	}
	return client, nil
}

type (
	runFunc     = func(*cobra.Command, []string) error
	serviceFunc = func(ctx context.Context, svc api.Service, args []string) error
)

// onDevice makes a command that works with or without a running daemon.
func (a *app) onDevice(run serviceFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		deferCollection()
		return serve(a.connect, run)(cmd, args)
	}
}

// onDeviceOrAsUser makes a command that has a way for users who may not enter the state directory.
func (a *app) onDeviceOrAsUser(run serviceFunc, user func(context.Context, api.Reception, []string) error) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		deferCollection()
		svc, err := a.connect()
		if errors.Is(err, fs.ErrPermission) {
			return explainHangUp(user(cmd.Context(), api.Visit(a.state), args))
		}
		return serve(func() (api.Service, error) { return svc, err }, run)(cmd, args)
	}
}

// deferCollection puts the first garbage collection off from 4 MiB of heap to 48,
// which most commands never reach. Later ones come as usual.
var deferCollection = sync.OnceFunc(func() {
	usual := debug.SetGCPercent(1200)
	runtime.AddCleanup(new([32]byte), func(percent int) { debug.SetGCPercent(percent) }, usual)
})

// onDaemon makes a command that needs a running daemon.
func (a *app) onDaemon(run serviceFunc) runFunc { return serve(a.dial, run) }

func serve(open func() (api.Service, error), run serviceFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		svc, err := open()
		if err != nil {
			return err
		}
		return errors.Join(explainHangUp(run(cmd.Context(), svc, args)), svc.Close())
	}
}

// explainHangUp names the cause of a local connection that broke.
func explainHangUp(err error) error {
	op, _ := errors.AsType[*net.OpError](err)
	ended := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	explained := wire.Reason(err) != "" || errors.As(err, new(nextStep))
	if op != nil && op.Net == "unix" || ended && !explained {
		return withNext(fmt.Errorf("the daemon stopped before it had answered (%w)", err), "run this again")
	}
	return err
}

// completeDevices offers the members' names to the shell.
func (a *app) completeDevices(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	var names []string
	_ = a.onDaemon(func(ctx context.Context, svc api.Service, _ []string) error {
		devices, err := svc.Devices(ctx)
		for _, d := range devices {
			names = append(names, d.Name)
		}
		return err
	})(cmd, nil) // a completion has no way to explain a failure
	return names, cobra.ShellCompDirectiveNoFileComp
}
