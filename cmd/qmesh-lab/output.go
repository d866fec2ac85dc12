package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/plot"
	"qmesh/internal/proof/lab/record"
)

// mostPlotted is the most events that a timeline is drawn from.
const mostPlotted = 2 << 20

// output is where a command's results go.
type output struct {
	dir, state string
	json       bool
}

// options chooses the directories, and sends progress to the command's standard error.
func (out *output) options(cmd *cobra.Command) (o lab.Options, err error) {
	if out.dir == "" {
		if out.dir, err = os.MkdirTemp("", "qmesh-lab-"); err != nil {
			return o, err
		}
	}
	began := time.Now()
	return lab.Options{Dir: out.dir, State: cmp.Or(out.state, filepath.Join(out.dir, "state")), Progress: func(format string, args ...any) {
		cmd.PrintErrf("[%5.1f s] %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}}, nil
}

// produce calls run, and saves and prints what it gives.
// A run on a machine other than the first gives no report.
func (out *output) produce(cmd *cobra.Command, expected []check.Promise, run func(lab.Options) (*record.Record, *check.Report, error)) error {
	o, err := out.options(cmd)
	if err != nil {
		return err
	}
	r, report, err := run(o)
	if r != nil {
		err = errors.Join(err, os.MkdirAll(out.dir, 0o700))
	}
	if r != nil && !r.Partial && cmd.Name() != "check" { // a machine among several has saved its own
		err = errors.Join(err, r.WriteFile(filepath.Join(out.dir, lab.RecordFile)))
	}
	if r != nil && report != nil {
		files := map[string][]byte{"time.txt": []byte(report.Breakdown()), "cutoff.svg": plot.CutOff(*report)}
		if len(r.Events) <= mostPlotted {
			files["timeline.svg"] = plot.Timeline(r, *report)
		}
		err = errors.Join(err, out.publish(cmd, report, files))
		if problems := report.Problems(expected...); len(problems) > 0 {
			err = errors.Join(err, errors.New(problems[0]))
		}
	}
	o.Progress("the files are in %s", out.dir)
	if err == nil && out.state == "" && cmd.Name() != "check" {
		return os.RemoveAll(o.State)
	}
	return err
}

// publish prints a report, and saves it with those of some files that are not nil.
func (out *output) publish(cmd *cobra.Command, report fmt.Stringer, files map[string][]byte) error {
	encoded, err := json.MarshalIndent(report, "", "  ")
	text := []byte(report.String())
	files["report.txt"], files["report.json"] = text, encoded
	for name, content := range files {
		if content != nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(out.dir, name), content, 0o600))
		}
	}
	if out.json {
		text = append(encoded, '\n')
	}
	_, printErr := cmd.OutOrStdout().Write(text)
	return errors.Join(err, printErr)
}
