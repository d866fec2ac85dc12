// Package policyfile is the one file that holds every network's rules, with assertions that test them. It is pure.
//
//	network hq
//	  network:*,except:vendors -> tag:records tcp/443
//	network clinic-*
//	  network:hq,tag:it -> any tcp/22
//	network vendors
//	  open
//	deny network:vendors -> tag:records any
package policyfile

import (
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strings"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// Limits on a file. MaxBytes holds the most rules that a log can.
const (
	MaxBytes      = 16 << 20
	maxRules      = 100_000
	maxAssertions = 10_000
)

// A File is what the rules should be, and what should follow from them.
type File struct {
	Networks []roster.Network
	Tests    []Test
}

// A Test is an assertion, with where it stands.
type Test struct {
	policy.Assertion
	Line int
	Text string
}

// lineEnd takes all that an editor may show as one, or a comment would swallow the rules after it.
var lineEnd = regexp.MustCompile(`\r\n?|[\n\v\f\x{85}\x{2028}\x{2029}]`)

// Lines yields each line that is not blank, with its number and without its comment.
func Lines(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		number := 0
		for line := range strings.SplitSeq(lineEnd.ReplaceAllString(text, "\n"), "\n") {
			line, _, _ = strings.Cut(line, "#")
			if number, line = number+1, strings.Join(strings.Fields(line), " "); line != "" && !yield(number, line) {
				return
			}
		}
	}
}

type parser struct {
	File
	r     *roster.Roster
	rules int
	// headed gives the line on which each name or pattern has its section.
	headed map[string]int
	// named holds every network so far, and section those that the heading in hand stands for. filled says that it has a line under it.
	named   map[string]*listing
	section []*listing
	heading string
	filled  bool
}

// A listing is what all the sections for one network say.
type listing struct {
	*RuleList
	name string
	// called is "open", "closed" or empty.
	called string
}

// Parse reads a file that is meant for r.
func Parse(r *roster.Roster, text string) (*File, error) {
	p := parser{r: r, headed: map[string]int{}, named: map[string]*listing{}}
	for number, line := range Lines(text) {
		if err := p.read(number, line); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if p.section == nil {
		return nil, errors.New("it names no network; start from what 'qmesh policy show' prints")
	}
	for i, n := range p.Networks {
		p.Networks[i].Rules, p.Networks[i].Closed = p.named[n.Name].Rules, p.named[n.Name].called == "closed"
	}
	return &p.File, p.endSection()
}

func (p *parser) read(number int, line string) error {
	switch word, rest, _ := strings.Cut(strings.ToLower(line), " "); {
	case word == "network":
		return p.beginSection(number, rest)
	case word == "allow", word == "deny":
		a, err := policy.ParseAssertion(p.r, line)
		if p.Tests = append(p.Tests, Test{a, number, line}); len(p.Tests) > maxAssertions {
			return fmt.Errorf("%w: more than %d assertions", roster.ErrLimit, maxAssertions)
		} else if err != nil {
			return err
		}
		return checkNetworks(p.r, a.Flows)
	case p.section == nil:
		return fmt.Errorf("%.80q comes before any 'network NAME' line", line)
	}
	p.filled = true
	if p.rules += len(p.section); p.rules > maxRules {
		return fmt.Errorf("%w: more than %d rules", roster.ErrLimit, maxRules)
	}
	for _, l := range p.section {
		if err := l.read(line); err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) read(line string) error {
	switch word := strings.ToLower(line); {
	case l.called == word:
	case l.called != "":
		return fmt.Errorf("%s is called open or closed above, so it takes no rules", l.name)
	case word != "open" && word != "closed":
		return l.Add(line, policy.FixedTime)
	case len(l.Rules) > 0:
		return fmt.Errorf("%s has rules above, so it is not %s", l.name, word)
	default:
		l.called = word
	}
	return nil
}

func (p *parser) beginSection(number int, heading string) error {
	if err := p.endSection(); err != nil {
		return err
	}
	names, err := p.r.Matching(heading)
	switch {
	case err != nil:
		return err
	case p.headed[heading] != 0:
		return fmt.Errorf("%s is on line %d too; give each network once", heading, p.headed[heading])
	}
	p.headed[heading], p.heading, p.section, p.filled = number, heading, nil, false
	for _, name := range names {
		if p.named[name] == nil {
			present, _ := p.r.Network(name)
			p.Networks, p.named[name] = append(p.Networks, roster.Network{Name: name}), &listing{RuleList: NewRuleList(p.r, present.Rules), name: name}
		}
		p.section = append(p.section, p.named[name])
	}
	return nil
}

// endSection never takes a network with nothing under it for an open one.
func (p *parser) endSection() error {
	if p.section != nil && !p.filled {
		return fmt.Errorf("%s, on line %d, has no rule; write 'closed' to let nothing in, or 'open' to let its members reach each other freely", p.heading, p.headed[p.heading])
	}
	return nil
}
