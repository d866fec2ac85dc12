// Package cli is the qmesh command line. Results go to standard output, and
// progress and hints to standard error. A failure is one line that names the
// cause and the next step.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"qmesh/internal/device/daemon"
)

// Exit codes.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitPending     = 3
	exitUntold      = 4
	exitInterrupted = 130
)

// An Env is all that a command sees of its process. Any field may be nil.
type Env struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	Getenv         func(string) string
	// Program is this program's file. It is empty where commands run inside another program.
	Program string
	// Configure sees the daemon's configuration just before "up" starts it.
	Configure func(*daemon.Config)
}

// Main runs the command that the process was started with. The first
// interrupt asks it to stop, and a second one ends the process.
func Main() int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup, and asking for it would undo that
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop)
	program, _ := os.Executable() // a desk that needs it then looks for the name that it was started by
	return Run(ctx, Env{Program: cmp.Or(program, os.Args[0]), Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, Getenv: os.Getenv}, os.Args[1:]...)
}

// Run runs one command and returns its exit code. Calls may run concurrently.
func Run(ctx context.Context, env Env, args ...string) int {
	a := newApp(env)
	root := a.rootCommand()
	root.SetArgs(shieldWrapped(args))
	cmd, err := root.ExecuteContextC(ctx)
	switch err = cmp.Or(err, a.results.err()); {
	case err == nil:
		return 0
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		a.notef("qmesh: interrupted")
		return exitInterrupted
	case !a.started || errors.As(err, new(usageError)):
		a.notef("qmesh: %s", failureLine(withNext(err, "see '%s --help'", cmd.CommandPath())))
		return exitUsage
	case errors.As(err, new(pendingError)):
		a.notef("qmesh: %s", failureLine(err))
		return exitPending
	case errors.As(err, new(untoldError)):
		a.notef("qmesh: %s", failureLine(err))
		return exitUntold
	default:
		a.notef("qmesh: %s", failureLine(err))
		return exitFailure
	}
}

// app is the state of one command.
type app struct {
	Env
	state   string // the state directory
	json    bool   // --json was given
	yes     bool   // --yes was given
	started bool   // the arguments were well formed
	// results is the standard output.
	results *checkedWriter
	// verified is the last snapshot that the command has checked for signing.
	verified verifiedSnapshot
}

func newApp(env Env) *app {
	env.Stdin = cmp.Or[io.Reader](env.Stdin, strings.NewReader(""))
	env.Stderr = cmp.Or(env.Stderr, io.Discard)
	if env.Getenv == nil {
		env.Getenv = func(string) string { return "" }
	}
	results := &checkedWriter{Writer: cmp.Or(env.Stdout, io.Discard)}
	env.Stdout = results
	return &app{Env: env, results: results}
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "qmesh",
		Short: "A mesh VPN whose membership is a quorum-signed log",
		Long: `qmesh is a mesh VPN with no coordination server. Membership is a log that a
quorum of admins signs and every device verifies.

To see it work, run "qmesh demo". To start a real one, see "qmesh init --help".`,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(cmd *cobra.Command, args []string) error {
			// Cobra checks these after this hook, too late to count as usage.
			err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), a.checkNotBlank(cmd, args))
			a.started = err == nil
			return err
		},
	}
	root.SetIn(a.Stdin)
	root.SetOut(a.Stdout)
	root.SetErr(a.Stderr)
	root.PersistentFlags().StringVar(&a.state, "state", cmp.Or(a.Getenv("QMESH_STATE"), defaultState()),
		"this device's state `DIR`, also set by QMESH_STATE")
	_ = root.MarkPersistentFlagDirname("state") // fails only for an unknown flag

	setUp := []*cobra.Command{a.demoCommand(), a.initCommand(), a.inviteCommand(), a.joinCommand(), a.upCommand(),
		a.guardCommand(), a.signInCommand(), a.localCommand(), a.failoverCommand()}
	addGroup(root, "Set up", append(setUp, a.serviceCommands()...)...)
	addGroup(root, "Look", a.statusCommand(), a.devicesCommand(), a.logCommand(), a.pingCommand(), a.whyCommand(),
		a.accessCommand(), a.visitsCommand(),
		a.watchCommand(), a.receiptsCommand(), a.consoleCommand(), a.metricsCommand())
	addGroup(root, "A device is stolen", a.reportCommand(), a.pageCommand())
	addGroup(root, "Admins", a.adminCommands()...)
	addGroup(root, "Without the mesh", a.exportCommand(), a.importCommand(), a.peerCommand())
	root.AddCommand(a.versionCommand())
	dropNoValue(root.Commands())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// withJSON gives a command the --json flag, which report obeys.
func (a *app) withJSON(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&a.json, "json", false, "print JSON")
	return cmd
}

// withYes gives a command the --yes flag, which confirm obeys.
func (a *app) withYes(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVarP(&a.yes, "yes", "y", false, "don't ask before signing")
	return cmd
}

// require marks flags that the command cannot run without.
func require(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// operands checks a command's arguments against their names in its Use line.
// A name in [brackets] is optional, and one that ends in "..." may repeat.
func operands(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) < len(names) && !strings.HasPrefix(names[len(args)], "[") {
			return fmt.Errorf("%s is missing", strings.TrimSuffix(names[len(args)], "..."))
		}
		if len(args) > len(names) && (len(names) == 0 || !strings.Contains(names[len(names)-1], "...")) {
			return fmt.Errorf("unexpected argument %.40q", args[len(names)])
		}
		return nil
	}
}
