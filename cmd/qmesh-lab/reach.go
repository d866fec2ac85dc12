package main

import (
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/core/roster"
	"qmesh/internal/proof/sim/reach"
)

func reachCommand(out *output) *cobra.Command {
	var (
		o       = reach.Options{Design: reach.Shipped}
		seeds   string
		threads int
		trace   bool
	)
	cmd := &cobra.Command{
		Use:   "reach",
		Short: "Simulate faults, and check that orders arrive in time, that load is bounded and that the mesh recovers",
		Example: `  qmesh-lab reach --seeds 0:1000
  qmesh-lab reach --seeds 35:36 --trace --watch 's4-*'`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&seeds, "seeds", "0:100", "run the seeds from `FIRST:END`, without the end")
	cmd.Flags().IntVar(&threads, "threads", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	cmd.Flags().BoolVar(&trace, "trace", false, "print the layout, the faults and the late arrivals")
	cmd.Flags().StringVar(&o.Watch, "watch", "", "with --trace, also print the packets of the devices that match `PATTERN`")
	cmd.Flags().StringVar(&o.Fault, "fault", "", "strike only with one `KIND` of fault, once, for 20 s")
	cmd.Flags().Uint64Var(&o.Draw, "draw", 0, "play each seed's sites and faults with other losses and delays")
	cmd.Flags().BoolVar(&o.OneWay, "one-way", false, "have the flows get no replies")
	cmd.Flags().IntVar(&o.Hubs, "hubs", 0, "how many gateways advertise an address (default: drawn by the seed)")
	cmd.Flags().IntVar(&o.Slowness, "slowness", 0, "how many times slower than a quick machine the hubs are (default: 1, 2 or 4)")
	cmd.PersistentFlags().DurationVar(&o.Lease, "lease", 0, "the length of a lease (default: 48h, or 2m in a tenth of the seeds)")
	cmd.PersistentFlags().StringVar((*string)(&o.Size), "size", "", "tiny, small, medium, wide, crowded or campus (default: drawn by the seed)")
	cmd.PersistentPreRunE = func(*cobra.Command, []string) error {
		debug.SetGCPercent(400) // a run makes much garbage and keeps little
		if o.Size != "" && !slices.Contains(reach.Sizes, o.Size) {
			return fmt.Errorf("--size is one of %v, not %.40q", reach.Sizes, o.Size)
		}
		if kinds := slices.Compact(reach.FaultKinds()); o.Fault != "" && !slices.Contains(kinds, o.Fault) {
			return fmt.Errorf("--fault is one of %q, not %.40q", kinds, o.Fault)
		}
		badLease := o.Lease != 0 && (o.Lease < roster.MinLease || o.Lease > roster.MaxLease)
		if o.Hubs < 0 || o.Slowness < 0 || badLease {
			return fmt.Errorf("--hubs and --slowness are above 0, and --lease lies from %v to %v", roster.MinLease, roster.MaxLease)
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var first, end uint64
		if _, err := fmt.Sscanf(seeds, "%d:%d", &first, &end); err != nil || first >= end || threads < 1 {
			return fmt.Errorf("give a range such as --seeds 0:1000, and at least one thread")
		}
		if trace {
			o.Trace, threads = cmd.OutOrStdout(), 1
		}
		summary := reach.Batch(first, end, threads, o, func(r reach.Result) { cmd.PrintErrln(r) })
		if err := out.print(cmd, summary); err != nil || len(summary.Failed) == 0 {
			return err
		}
		return fmt.Errorf("%d seeds missed a check", len(summary.Failed))
	}
	cmd.AddCommand(trafficCommand(out, &o), regionCommand(&o))
	return cmd
}

func regionCommand(o *reach.Options) *cobra.Command {
	var (
		region reach.Region
		seed   uint64
		trace  bool
	)
	cmd := &cobra.Command{
		Use:   "region",
		Short: "Time a start and two removals among many simulated devices at uneven sites",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if region.Devices < reach.LeastRegion || region.Devices > reach.MostRegion || region.Largest < 0 || region.Largest > reach.LargestSite {
				return fmt.Errorf("--devices lies from %d to %d, and --largest is at most %d", reach.LeastRegion, reach.MostRegion, reach.LargestSite)
			}
			if debug.SetGCPercent(50); trace {
				o.Trace = cmd.OutOrStdout()
			}
			return region.Play(seed, *o, cmd.OutOrStdout())
		},
	}
	cmd.Flags().IntVar(&region.Devices, "devices", 10_000, "how many devices")
	cmd.Flags().IntVar(&region.Largest, "largest", 0, "how many devices the largest site has (default: by a power law)")
	cmd.Flags().BoolVar(&region.Undeclared, "undeclared", false, "start the hubs without --uplink")
	cmd.Flags().DurationVar(&region.Idle, "idle", 0, "how long to count idle traffic, after as long to settle")
	cmd.Flags().Uint64Var(&seed, "seed", reach.ListedFrom, "decides the keys and the uplinks; below the default, the log lists no hubs")
	cmd.Flags().BoolVar(&trace, "trace", false, "print the progress of each simulated second")
	return cmd
}

func trafficCommand(out *output, o *reach.Options) *cobra.Command {
	var (
		load reach.Load
		seed uint64
	)
	cmd := &cobra.Command{
		Use:   "traffic",
		Short: "Count the control bytes on each simulated uplink of 140 sites",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			shares := []float64{load.Reachable, load.Dead, load.Walled}
			if !(slices.Min(shares) >= 0 && slices.Max(shares) <= 1) || load.For <= 0 {
				return fmt.Errorf("shares lie from 0 to 1, and --for is a time such as 10m")
			}
			return out.print(cmd, reach.Measure(seed, *o, load))
		},
	}
	cmd.Flags().Float64Var(&load.Reachable, "reachable", 0.1, "the share of gateways that advertise an address")
	cmd.Flags().Float64Var(&load.Dead, "dead", 0, "the share of gateways that have stopped")
	cmd.Flags().Float64Var(&load.Walled, "walled", 0, "the share of the sites behind NAT that have no UDP")
	cmd.Flags().BoolVar(&load.Busy, "busy", false, "every device carries tunnel traffic")
	cmd.Flags().DurationVar(&load.For, "for", 10*time.Minute, "how long to count, after as long to settle")
	cmd.Flags().Uint64Var(&seed, "seed", 1, "decides the keys and the uplinks")
	return cmd
}

func (out *output) print(cmd *cobra.Command, result fmt.Stringer) error {
	if out.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), result)
	return err
}
