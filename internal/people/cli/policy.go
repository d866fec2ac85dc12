package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/policy/policyfile"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
)

func (a *app) policyCommand() *cobra.Command {
	return family("policy", "Keep every network's rules in one file",
		`A policy file gives each network its rules, as "qmesh rules --help" describes them,
or else the word "open" or "closed". Lines that start with "allow" or "deny" are
assertions: they test the rules, and change nothing. In an assertion either side
may name a network, a side that names none means every network, and "at WHEN"
tests another time. A comment starts with #.

  network hq
    network:*,except:vendors -> tag:records tcp/443
  network clinic-a
    open

  allow network:clinic-a -> tag:records tcp/443
  deny network:vendors -> network:hq any`,
		a.policyShowCommand(), a.policyCheckCommand(), a.policyApplyCommand())
}

func (a *app) policyShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show",
		Short:   "Print the rules in force as a policy file",
		Example: "  qmesh policy show > mesh.policy",
		Args:    operands(),
		RunE: a.onLedger(func(l *chain.Ledger, _ []string) error {
			out := bufio.NewWriter(a.Stdout)
			for _, line := range policyfile.Format(l.Roster(), time.Now()) {
				writeLine(out, "%s", line)
			}
			return out.Flush()
		}),
	}
}

func overwriteFlag(cmd *cobra.Command, overwrite *bool) *cobra.Command {
	cmd.Flags().BoolVar(overwrite, "overwrite", false, "let the file undo changes that were made with 'qmesh rules'")
	return cmd
}

func (a *app) policyCheckCommand() *cobra.Command {
	var overwrite bool
	return overwriteFlag(a.withJSON(&cobra.Command{
		Use:   "check FILE",
		Short: "Show what a policy file would change, and test its assertions",
		Long: `Needs no key, and changes nothing. It fails if an assertion would not hold under the
file's rules, or if the file would undo a change that was made with "qmesh rules".`,
		Example: "  qmesh policy check mesh.policy",
		Args:    operands("FILE"),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, args []string) error {
			l, err := peekLedger(ctx, svc)
			if err != nil {
				return err
			}
			source, err := a.readPolicy(ctx, svc, args[0], overwrite)
			if err != nil {
				return err
			}
			r := l.Roster()
			p, err := source.plan(r)
			if err != nil {
				return err
			}
			effects, _ := signer.Preview(r, p.change)
			p.Changes, p.Effects = []string{}, orEmpty(append(effects, signer.PassedEnds(r, p.change, time.Now())...))
			if len(p.change.Networks) > 0 {
				p.Changes = signer.Describe(r, &p.change)
			}
			return errors.Join(report(a, p, func() { a.printPlan(p) }), source.refusal(p))
		}),
	}), &overwrite)
}

func (a *app) printPlan(p *policyPlan) {
	out := bufio.NewWriter(a.Stdout)
	for _, line := range slices.Concat(signer.Together(len(p.change.Networks), p.Changes), p.Effects, p.findings()) {
		writeLine(out, "%s", line)
	}
	writeLine(out, "%s would change; %d of %s hold", count(len(p.change.Networks), "network"), p.Assertions-len(p.Failures), count(p.Assertions, "assertion"))
	_ = out.Flush()
}

func (a *app) policyApplyCommand() *cobra.Command {
	var overwrite bool
	return overwriteFlag(a.signing(&cobra.Command{
		Use:   "apply FILE",
		Short: "Propose a policy file's rules, as one change",
		Long: `Refuses whatever "qmesh policy check" does, and succeeds without signing if nothing differs.
The change holds only the difference, so a change that lands while it waits keeps its effect.`,
		Example: "  qmesh policy apply mesh.policy --key admin1.key",
		Args:    operands("FILE"),
	}, func(ctx context.Context, s *sitting, args []string) error {
		source, err := a.readPolicy(ctx, s.svc, args[0], overwrite)
		if err != nil {
			return err
		}
		return s.applyPolicy(ctx, source)
	}), &overwrite)
}

// applyPolicy measures the file against what is saved, since a rejection could still take away anything else.
func (s *sitting) applyPolicy(ctx context.Context, source *policySource) error {
	saved := s.view.Saved()
	for _, item := range s.view.Survey().Waiting {
		if item.Stage == signer.Saved {
			source.past.Changes, source.labels = append(source.past.Changes, item.Change()), append(source.labels, "change "+item.ID)
		}
	}
	p, err := source.plan(saved)
	if err != nil {
		return err
	}
	for _, line := range p.findings() {
		s.notef("%s", line)
	}
	if err := source.refusal(p); err != nil {
		return err
	}
	if len(p.change.Networks) == 0 {
		return s.confirmPolicy(ctx, saved, p)
	}
	if err := cmp.Or(s.checkOtherRules(p.change), s.checkEarlierPolicies(p)); err != nil {
		return err
	}
	return s.propose(ctx, signer.Proposal{Change: p.change})
}

// checkEarlierPolicies refuses a file while the change of an earlier one waits, which would bring back a rule that this one has dropped.
// Other admins can land that change, whatever this one has said to it.
func (s *sitting) checkEarlierPolicies(p *policyPlan) error {
	wanted, _ := s.view.Saved().Apply(p.change)
	for _, item := range s.view.Survey().Waiting {
		earlier := wanted.Forward(new(item.Change()))
		if !earlier.FromPolicy || item.Stage == signer.Saved {
			continue
		}
		for _, edit := range earlier.Networks {
			network, _ := wanted.Network(edit.Name)
			dropped := func(rule roster.Rule) bool { return !slices.ContainsFunc(network.Rules, rule.Equal) }
			if slices.ContainsFunc(edit.Allow, dropped) || edit.Open && !network.Open() {
				return withNext(fmt.Errorf("%s waits, from another policy file, and would allow more in %s than this one does", item.ID, edit.Name),
					"have the admins run 'qmesh reject %s', or let it land first", item.ID)
			}
		}
	}
	return nil
}

// confirmPolicy succeeds only if the roster that equals the file is the mesh's, and this admin has set nothing going that would change it.
func (s *sitting) confirmPolicy(ctx context.Context, compared *roster.Roster, p *policyPlan) error {
	if err := s.upToDate(ctx); err != nil {
		return withNext(fmt.Errorf("nothing differs here, but the rules may have changed elsewhere: %w", err), "run this at a connected device")
	}
	if s.view.Saved().Root() != compared.Root() {
		return withNext(errors.New("the log moved on while the file was compared with it"), "run this again")
	}
	var listed roster.Change
	for _, item := range s.view.Survey().Waiting {
		for _, edit := range item.Change().Networks {
			if !slices.Contains(p.Unlisted, edit.Name) {
				listed.Networks = append(listed.Networks, roster.NetworkEdit{Name: edit.Name})
			}
		}
	}
	if err := cmp.Or(s.checkOtherRules(listed), s.checkEarlierPolicies(p)); err != nil {
		return err
	}
	s.notef("Nothing differs, so nothing was signed.")
	return nil
}

// A policySource is a policy file, with the changes that it must not undo unawares.
type policySource struct {
	name, text string
	overwrite  bool
	past       api.PastRules
	// labels says where to find each of those changes.
	labels []string
}

func (a *app) readPolicy(ctx context.Context, svc api.Service, name string, overwrite bool) (*policySource, error) {
	source := &policySource{name: name, overwrite: overwrite}
	data, err := a.readFile(name, policyfile.MaxBytes)
	if err != nil {
		return nil, err
	}
	if source.text, err = paste.Decode(data); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	source.past, err = pastRules(ctx, svc)
	for _, position := range source.past.Positions {
		source.labels = append(source.labels, fmt.Sprint("entry ", position))
	}
	return source, err
}

func pastRules(ctx context.Context, svc api.Service) (api.PastRules, error) {
	data, err := svc.Export(ctx, api.RuleEdits)
	if err != nil {
		return api.PastRules{}, err
	}
	return wire.DecodeVouched[api.PastRules](data)
}

// A policyPlan is what a file would do.
type policyPlan struct {
	Changes    []string             `json:"changes"`
	Effects    []string             `json:"effects"`
	Undoes     []string             `json:"undoes"`
	Unlisted   []string             `json:"unlisted"`
	Assertions int                  `json:"assertions"`
	Failures   []policyfile.Failure `json:"failures"`

	change roster.Change
}

func (s *policySource) plan(r *roster.Roster) (_ *policyPlan, err error) {
	defer func() {
		if err != nil {
			err = withNext(fmt.Errorf("%s: %w", s.name, err), "see 'qmesh policy --help'")
		}
	}()
	file, err := policyfile.Parse(r, s.text)
	if err != nil {
		return nil, err
	}
	c, unlisted, err := file.Change(r)
	if err != nil {
		return nil, err
	}
	after, problems := r.Apply(c)
	if len(problems) > 0 {
		return nil, problems[0]
	}
	failures, err := file.Test(after, time.Now())
	p := &policyPlan{Undoes: []string{}, Unlisted: orEmpty(unlisted), Assertions: len(file.Tests), Failures: orEmpty(failures), change: c}
	for _, u := range policyfile.Undone(r, c, s.past.Changes, time.Now()) {
		p.Undoes = append(p.Undoes, s.labels[u.Index]+": "+signer.Describe(r, &roster.Change{Networks: []roster.NetworkEdit{u.Part}})[0])
	}
	return p, err
}

// findings puts in words all but the change itself.
func (p *policyPlan) findings() (lines []string) {
	if len(p.Unlisted) > 0 {
		lines = append(lines, "WARNING: these networks are not in the file, and stay open: "+someOf(p.Unlisted, 12))
	}
	for _, part := range p.Undoes {
		lines = append(lines, "UNDOES "+part)
	}
	for _, f := range p.Failures {
		lines = append(lines, fmt.Sprintf("FAILED line %d: %s", f.Line, f.Assertion), "  "+f.Because)
	}
	return lines
}

func (s *policySource) refusal(p *policyPlan) error {
	switch {
	case len(p.Failures) > 0:
		return withNext(fmt.Errorf("%s: %s failed", s.name, count(len(p.Failures), "assertion")), "correct the rules, or the assertions")
	case len(p.Undoes) > 0 && !s.overwrite:
		return withNext(fmt.Errorf("%s would undo what was done with 'qmesh rules'", s.name), "bring the file up to date from 'qmesh policy show', or pass --overwrite if you mean that")
	case s.past.Lacks > 0 && len(p.change.Networks) > 0 && !s.overwrite:
		return withNext(fmt.Errorf("this device holds the log only after entry %d, so it cannot tell whether %s undoes an earlier change", s.past.Lacks, s.name),
			"run this at a voucher, or pass --overwrite")
	}
	return nil
}
