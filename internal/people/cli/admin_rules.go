package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/policy/policyfile"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A rulesEdit returns a network's new rules. A withdrawal has none, since it goes by more than those of one roster.
type rulesEdit func(r *roster.Roster, network roster.Network, args []string) ([]roster.Rule, error)

func (a *app) rulesCommand() *cobra.Command {
	member := func(use, short, example string, edit rulesEdit) *cobra.Command {
		words := strings.Fields(use)
		cmd := &cobra.Command{
			Use: use, Short: short, Args: operands(words[1:]...),
			Example: fmt.Sprintf("  qmesh rules %s clinic-a %s--key admin1.key", words[0], example),
		}
		return a.proposingAt(cmd, func(s *sitting, r *roster.Roster, args []string) (roster.Change, error) {
			names, err := r.Matching(args[0])
			switch {
			case err != nil:
				return roster.Change{}, withNext(err, "see 'qmesh rules show'")
			case edit == nil:
				past, err := pastRules(cmd.Context(), s.svc)
				if err != nil {
					return roster.Change{}, err
				}
				return newWithdrawal(r, s.ledger.Roster(), past.Changes, s.view.Survey().Waiting, args[1:]).from(names)
			}
			return s.rulesChange(r, names, words[0], edit, args)
		})
	}
	quoted := "'" + policy.RuleExample + "' "
	return family("rules", "Show or propose a network's access rules",
		`A network with no rules lets its members reach each other, and nothing else in.
Once it has rules, only what they allow gets in, and replies get out.

A rule is "FROM -> TO SERVICE", such as `+quoted+`.
FROM and TO are "any", or conditions joined by commas: tag:NAME, device:NAME, a
routed subnet, and in FROM network:NAME, or network:* for every network, less any
except:NAME. A pattern such as 'clinic-*' stands for the networks that match it today,
in network:PATTERN or as the NETWORK that gets a rule.
SERVICE is any, icmp, tcp or udp, and tcp and udp may add ports.
A rule may end with "from WHEN" and "until WHEN". WHEN is a time such as
2027-03-01T18:00Z, or outside a file also a local time or one from now, such as 2h.
Check a flow with "qmesh why".`,
		a.rulesShowCommand(),
		member("add NETWORK RULE...", "Propose further rules", quoted, addRules),
		member("remove NETWORK RULE...", "Propose withdrawing rules", quoted, nil),
		member("set NETWORK FILE", "Propose the rules in a file, one to a line, in place of all others", "clinic-a.rules ", a.readRules()),
		member("clear NETWORK", "Propose that a network's members reach each other freely", "",
			func(*roster.Roster, roster.Network, []string) ([]roster.Rule, error) { return []roster.Rule{}, nil }))
}

// rulesChange edits each network that a name or a pattern stands for.
func (s *sitting) rulesChange(r *roster.Roster, names []string, verb string, edit rulesEdit, args []string) (c roster.Change, _ error) {
	var changes bool
	for _, name := range names {
		network, _ := r.Network(name)
		rules, err := editedRules(r, network, verb, edit, args[1:])
		if err != nil {
			return c, err
		}
		differs := network.Edit(rules, false)
		same := len(differs.Allow)+len(differs.Revoke) == 0 && network.Open() == differs.Open
		if changes = changes || !same; !same || len(names) == 1 {
			c.Networks = append(c.Networks, network.Edit(rules, verb == "set"))
		}
	}
	switch {
	case c.Networks == nil:
		return c, fmt.Errorf("every network that %s matches is like that already, so this would change nothing", args[0])
	case changes && (verb == "set" || verb == "clear"): // these sign the whole list, or its difference from a list that a rejection could still take away
		return c, s.checkOtherRules(c)
	}
	return c, nil
}

func editedRules(r *roster.Roster, network roster.Network, verb string, edit rulesEdit, args []string) ([]roster.Rule, error) {
	rules, err := edit(r, network, args)
	switch {
	case err != nil:
		return nil, err
	case len(rules)+len(network.Rules) == 0 && verb == "set":
		return nil, fmt.Errorf("neither %s nor %s has a rule, so this would change nothing", args[0], network.Name)
	case len(rules) == 0 && verb != "clear":
		return nil, errNoRuleLeft(network.Name)
	case verb == "add" && network.Open() && lists.Every(rules, func(rule roster.Rule) bool { return isAVisit(network.Name, rule) }):
		return nil, errVisitCloses(r, network.Name)
	}
	return rules, nil
}

func errNoRuleLeft(network string) error {
	return withNext(fmt.Errorf("with no rule left, the members of %s would reach each other freely", network),
		"run 'qmesh rules clear %s' if you mean that", network)
}

// isAVisit reports whether a rule lets outsiders into a network for a time.
func isAVisit(network string, rule roster.Rule) bool {
	outsiders := rule.From.AnyNetwork || rule.From.Network != "" && rule.From.Network != network
	return outsiders && rule.Starts+rule.Ends != 0
}

// errVisitCloses gives the rules that keep an open network as it is.
func errVisitCloses(r *roster.Roster, network string) error {
	keep := []string{"'any -> any any'"}
	for _, gateway := range r.Routers() {
		for _, route := range gateway.Routes {
			if gateway.In(network) {
				keep = append(keep, fmt.Sprintf("'any -> %s any'", route))
			}
		}
	}
	return withNext(fmt.Errorf("%s has no rules yet, so this visit would cut its members off from each other at once, and for good", network),
		"to keep their access, add %s in the same command, or if you mean to close the network use 'qmesh rules set'", strings.Join(keep, " "))
}

// checkOtherRules refuses c while another change to the same rules, which this admin has approved, is undecided.
func (s *sitting) checkOtherRules(c roster.Change) error {
	edited := map[string]bool{}
	for _, e := range c.Networks {
		edited[e.Name] = true
	}
	for _, item := range s.view.Survey().Waiting {
		other := item.Change()
		i := slices.IndexFunc(other.Networks, func(e roster.NetworkEdit) bool { return edited[e.Name] && (e.Rules != nil || e.EditsRules()) })
		if i >= 0 && item.Approved && item.Stage != signer.Saved && signer.Intent(other) != signer.Intent(c) {
			return withNext(fmt.Errorf("you have approved another change to the rules of %s, which waits", other.Networks[i].Name),
				"let that land first, or run 'qmesh reject %s'", item.ID)
		}
	}
	return nil
}

func findNetwork(r *roster.Roster, name string) (roster.Network, error) {
	network, ok := r.Network(name)
	if !ok {
		return network, withNext(fmt.Errorf("no network is called %.70q", name), "see 'qmesh rules show'")
	}
	return network, nil
}

// typedTime reads a rule's time on the command line, where it may also be local, or a time from now.
func typedTime(now time.Time) policy.TimeReader {
	return func(word string) (time.Time, error) {
		for _, text := range []string{word, strings.ToUpper(word)} {
			if when, err := parseWhen(text, now); err == nil {
				return when, nil
			}
		}
		when, err := policy.FixedTime(word)
		if err != nil {
			err = fmt.Errorf("%.40q is not a time such as 2027-03-01T18:00, or a time from now such as 2h", word)
		}
		return when, err
	}
}

func addRules(r *roster.Roster, network roster.Network, texts []string) ([]roster.Rule, error) {
	list, times := policyfile.NewRuleList(r, network.Rules), typedTime(time.Now())
	list.Rules = slices.Clone(network.Rules)
	for _, text := range texts {
		if err := list.Add(text, times); err != nil {
			return nil, withNext(misspelt(err), "see 'qmesh rules --help'")
		}
	}
	added := list.Rules[len(network.Rules):]
	outgrown := func(rule roster.Rule) bool {
		return slices.ContainsFunc(added, func(wider roster.Rule) bool { return standsFor(wider, rule) })
	}
	return append(slices.DeleteFunc(slices.Clone(network.Rules), outgrown), added...), nil
}

// misspelt makes a rule on the command line that cannot be read a mistake in the arguments.
func misspelt(err error) error {
	if errors.As(err, new(policy.SyntaxError)) {
		return usageError{err}
	}
	return err
}

// standsFor reports whether a typed rule is another, or is that one with a pattern that matches more networks by now.
func standsFor(typed, rule roster.Rule) bool {
	if len(lists.Without(rule.Among, typed.Among)) == 0 {
		rule.Among = typed.Among
	}
	return rule.Equal(typed)
}

// everyNetwork heads a listing that "rules set" must not take for one network's rules.
const everyNetwork = "# the rules of every network"

// readRules reads its file once, since that may be a pipe.
func (a *app) readRules() rulesEdit {
	var read func() (string, error)
	return func(r *roster.Roster, network roster.Network, args []string) (rules []roster.Rule, err error) {
		if read == nil {
			read = sync.OnceValues(func() (string, error) { return a.readText(args[0]) })
		}
		text, err := read()
		if err != nil {
			return nil, err
		}
		if strings.Contains(text, everyNetwork) {
			return nil, withNext(fmt.Errorf("%s holds the rules of every network", args[0]), "save one network's with 'qmesh rules show NETWORK'")
		}
		list := policyfile.NewRuleList(r, network.Rules)
		for number, line := range policyfile.Lines(text) {
			if err := list.Add(line, policy.FixedTime); err != nil {
				return nil, withNext(fmt.Errorf("%s: line %d: %w", args[0], number, err), "see 'qmesh rules --help'")
			}
		}
		return list.Rules, nil
	}
}

func (a *app) rulesShowCommand() *cobra.Command {
	type shown struct {
		Network string   `json:"network"`
		Rules   []string `json:"rules"`
		Closed  bool     `json:"closed,omitempty"`
		// Unmatched says, by rule, why that one matches nothing.
		Unmatched map[string]string `json:"unmatched,omitempty"`
	}
	return a.withJSON(&cobra.Command{
		Use:     "show [NETWORK]",
		Short:   "Print the rules in force, in the form that 'rules set' reads",
		Example: "  qmesh rules show clinic-a > clinic-a.rules",
		Args:    operands("[NETWORK]"),
		RunE: a.onLedger(func(l *chain.Ledger, args []string) error {
			r := l.Roster()
			networks := r.Networks()
			if len(args) > 0 {
				network, err := findNetwork(r, args[0])
				if err != nil {
					return err
				}
				networks = []roster.Network{network}
			}
			all, census := make([]shown, len(networks)), policy.NewCensus(r)
			for i, network := range networks {
				all[i] = shown{network.Name, []string{}, network.Closed, map[string]string{}}
				for _, rule := range network.Rules {
					text := policy.FormatRule(r, rule)
					all[i].Rules = append(all[i].Rules, text)
					if why := policyfile.Idle(census, network.Name, rule, time.Now()); why != "" {
						all[i].Unmatched[text] = why
					}
				}
			}
			return report(a, all, func() {
				if len(all) > 1 {
					a.printf(everyNetwork)
				}
				for _, n := range all {
					if a.printf("# %s", n.Network); n.Closed {
						a.printf("# closed: no rule is left, and nothing gets in")
					} else if len(n.Rules) == 0 {
						a.printf("# no rules: its members reach each other freely")
					}
					for _, rule := range n.Rules {
						if why := n.Unmatched[rule]; why != "" {
							a.printf("# %s, so the next rule matches nothing", why)
						}
						a.printf("%s", rule)
					}
				}
			})
		}),
	})
}
