package main

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "qmesh-lab",
		Short:         "Run real qmesh daemons through faults, and check every promise",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	out := new(output)
	root.PersistentFlags().StringVar(&out.dir, "out", "", "keep the record, report, plots and logs in `DIR` (default: a new temporary one)")
	root.PersistentFlags().StringVar(&out.state, "state", "", "keep the daemons' state in `DIR` (default: a temporary one, removed after a run that passes)")
	root.PersistentFlags().BoolVar(&out.json, "json", false, "print the report as JSON")
	root.AddCommand(runCommand(out), cutOffCommand(out), checkCommand(out), reachCommand(out))
	addSwarm(root, out)
	return root
}

func runCommand(out *output) *cobra.Command {
	var (
		seed                 uint64
		machines             []string
		index                int
		startWithin          time.Duration
		profiled, judgeLater bool
	)
	cmd := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Play a scenario, and print a verdict for each promise and the figures",
		Example: `  qmesh-lab run scenarios/stolen-phone.yaml
  qmesh-lab run scenarios/co-op.yaml --machines 192.0.2.1:9000,192.0.2.2:9000 --index 1 --out out --state state`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Uint64Var(&seed, "seed", 0, "use this seed instead of the scenario's")
	cmd.Flags().StringSliceVar(&machines, "machines", nil, "every machine's `HOST:PORT`, in the same order on each; a machine's daemons take the ports above its own")
	cmd.Flags().IntVar(&index, "index", 0, "this machine's place among --machines, from 0; machine 0 prints the report")
	cmd.Flags().DurationVar(&startWithin, "start-within", 0, "begin the steps after this long, and fail, if daemons still lack leases (default: give up after 1 to 5 minutes)")
	cmd.Flags().BoolVar(&profiled, "profile", false, "take processor and heap profiles of a few daemons, from each sample to the next")
	cmd.Flags().BoolVar(&judgeLater, "judge-later", false, "on several machines, only have machine 0 collect the records in the folder 'records', for 'check'")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("seed") {
			s.Seed = seed
		}
		plan, expected, err := prepare(s)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		addrs, err := resolve(machines, index)
		if err != nil {
			return err
		}
		return out.produce(cmd, expected, func(o lab.Options) (*record.Record, *check.Report, error) {
			o.Machines, o.Index, o.StartWithin, o.Profile, o.JudgeLater = addrs, index, startWithin, profiled, judgeLater
			return lab.Run(cmd.Context(), plan, o)
		})
	}
	return cmd
}

func prepare(s scenario.Scenario) (*scenario.Plan, []check.Promise, error) {
	var expected []check.Promise
	for _, name := range s.Expect {
		if expected = append(expected, check.Promise(name)); !check.Known(check.Promise(name)) {
			return nil, nil, fmt.Errorf("'expect' names %.40q, which is no verdict", name)
		}
	}
	plan, err := s.Plan()
	return plan, expected, err
}

func resolve(machines []string, index int) ([]netip.AddrPort, error) {
	if index < 0 || index >= max(len(machines), 1) {
		return nil, fmt.Errorf("--index %d is not a place among %d --machines", index, len(machines))
	}
	var addrs []netip.AddrPort
	for _, machine := range machines {
		found, err := net.ResolveUDPAddr("udp4", machine)
		if err != nil {
			return nil, fmt.Errorf("--machines: %w", err)
		}
		addr := netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
		if !addr.IsValid() || addr.Addr().IsUnspecified() || addr.Port() == 0 || slices.Contains(addrs, addr) {
			return nil, fmt.Errorf("--machines: give each machine once, as the HOST:PORT that the others reach, not %q", machine)
		}
		addrs = append(addrs, addr)
	}
	return addrs, nil
}

func cutOffCommand(out *output) *cobra.Command {
	var b lab.Benchmark
	cmd := &cobra.Command{
		Use:   "cutoff",
		Short: "Measure how soon a stolen device is cut off, beside this machine's floor",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return out.produce(cmd, []check.Promise{check.CutOff, check.MembersOnly}, func(o lab.Options) (*record.Record, *check.Report, error) {
				r, report, err := lab.CutOff(cmd.Context(), b, o)
				if void := b.Removals - report.Measured(); err == nil && void > 0 {
					err = fmt.Errorf("the run is void: in %d of %d removals the stolen packets were not getting through beforehand", void, b.Removals)
				}
				return r, &report, err
			})
		},
	}
	cmd.Flags().IntVar(&b.Daemons, "daemons", 70, "how many daemons")
	cmd.Flags().IntVar(&b.Removals, "removals", 20, "how many removals")
	cmd.Flags().IntVar(&b.Rate, "rate", 2000, "the packets a second that each stolen device sends, to all the others in turn")
	cmd.Flags().Uint64Var(&b.Seed, "seed", 1, "decides the keys, and which devices are stolen")
	return cmd
}

func checkCommand(out *output) *cobra.Command {
	return &cobra.Command{
		Use:   "check RECORD...",
		Short: "Judge the record of an earlier run again, or the records of all its machines",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return out.produce(cmd, nil, func(o lab.Options) (*record.Record, *check.Report, error) {
				r, err := record.ReadFiles(check.Reads, args...)
				if err != nil {
					return nil, nil, err
				}
				if len(args) > 1 {
					o.Progress("judging %d events. The bars, with no fault excused:\n%s", len(r.Events), lab.BarTable(r.Events))
				}
				return r, new(check.Check(r)), nil
			})
		},
	}
}
