package main

import (
	"bytes"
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

// output is where a command's results go.
type output struct {
	dir, state string
	json       bool
}

// produce makes the directories, calls run, and saves and prints what it gives.
// A run on a machine other than the first gives no record.
func (out *output) produce(cmd *cobra.Command, expected []check.Promise, run func(lab.Options) (*record.Record, check.Report, error)) (err error) {
	if out.dir == "" {
		if out.dir, err = os.MkdirTemp("", "qmesh-lab-"); err != nil {
			return err
		}
	}
	began := time.Now()
	o := lab.Options{Dir: out.dir, State: out.state, Progress: func(format string, args ...any) {
		cmd.PrintErrf("[%5.1f s] %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}}
	if o.State == "" {
		o.State = filepath.Join(out.dir, "state")
	}
	r, report, err := run(o)
	if r != nil {
		err = errors.Join(err, out.save(cmd, r, report))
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

func (out *output) save(cmd *cobra.Command, r *record.Record, report check.Report) error {
	var packed bytes.Buffer
	encoded, err := json.MarshalIndent(report, "", "  ")
	text := []byte(report.String())
	err = errors.Join(err, r.Write(&packed), os.MkdirAll(out.dir, 0o700))
	for name, content := range map[string][]byte{
		"record.jsonl.gz": packed.Bytes(),
		"report.txt":      text,
		"report.json":     encoded,
		"timeline.svg":    plot.Timeline(r, report),
		"cutoff.svg":      plot.CutOff(report),
	} {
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
