package main

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm"
)

func addSwarm(root *cobra.Command, out *output) {
	var gib uint32
	var patience time.Duration
	cmd := &cobra.Command{
		Use:     "swarm SCENARIO",
		Short:   "Play a large scenario on one machine, with real hubs among packed devices",
		Example: "  qmesh-lab swarm scenarios/health-system-tenth.yaml",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().Uint32Var(&gib, "memory", 110, "end the run if its processes hold more than `GIB`")
	cmd.Flags().DurationVar(&patience, "patience", time.Minute, "begin the steps after this long, even if some devices have no lease")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		plan, err := s.Plan()
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		o, err := out.options(cmd)
		if err != nil {
			return err
		}
		report, err := swarm.Run(cmd.Context(), plan, swarm.Options{Dir: o.Dir, State: o.State, Memory: uint64(gib) << 30, Patience: patience, Progress: o.Progress})
		if report == nil {
			return err
		}
		var hubs bytes.Buffer
		err = errors.Join(err, report.WriteHubs(&hubs), out.publish(cmd, report, map[string][]byte{"hubs.csv": hubs.Bytes()}))
		if o.Progress("the files are in %s", out.dir); len(report.Problems) > 0 {
			return errors.Join(err, errors.New(report.Problems[0]))
		}
		return err
	}
	root.AddCommand(cmd)
}
