package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// schedule expands the timed and the random steps into one list.
func (p *Plan) schedule() error {
	timed := p.Steps
	p.Steps = nil
	for i, step := range timed {
		if err := p.addStep(step); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	for i, random := range p.Random {
		if err := p.draw(random); err != nil {
			return fmt.Errorf("random, item %d: %w", i+1, err)
		}
	}
	slices.SortStableFunc(p.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	if err := p.checkLabels(); err != nil {
		return err
	}
	var last time.Duration
	for _, step := range p.Steps {
		last = max(last, step.End())
		for _, name := range step.On {
			d := p.Device(name)
			d.OwnDisk = d.OwnDisk || step.Do == PowerLoss || step.Do == FillDisk
		}
	}
	if p.Duration = cmp.Or(p.Duration, last+5*time.Second); p.Duration < last {
		return fmt.Errorf("the run ends at %v, before its last step at %v", p.Duration, last)
	}
	return nil
}

// checkLabels sees that each label names one change, which is proposed before a step refers to it.
func (p *Plan) checkLabels() error {
	p.labels = map[string]bool{}
	for _, step := range p.Steps {
		if step.Label == "" || !step.Signs() {
			continue
		}
		if p.labels[step.Label] {
			return fmt.Errorf("two changes have the label %.40q", step.Label)
		}
		p.labels[step.Label] = true
	}
	proposed := map[string]bool{}
	for _, step := range p.Steps {
		for _, arg := range step.Args {
			if label, ok := p.Reference(arg); ok && !proposed[label] {
				return fmt.Errorf("%s at %v names %.40s before it is proposed", step.Do, step.At, arg)
			}
		}
		proposed[step.Label] = proposed[step.Label] || step.Signs()
	}
	return nil
}

// Reference returns the label of the change that an argument stands for, if any.
func (p *Plan) Reference(arg string) (label string, ok bool) {
	label, ok = strings.CutPrefix(arg, "$")
	return label, ok && p.labels[label]
}

// End returns the time of the step, or of its last approval.
func (s Step) End() time.Duration {
	end := s.At
	for _, approval := range s.Approvals {
		end = max(end, s.At+approval.After)
	}
	return end
}

// Resolve checks a step, names its devices one by one and fills in its approvals.
func (p *Plan) Resolve(s Step) (Step, error) {
	return p.resolve(s, func(name string) bool { return p.removed[name] })
}

func (p *Plan) resolve(s Step, excluded func(string) bool) (Step, error) {
	err := s.check()
	if err != nil {
		return s, err
	}
	if len(s.On) == 0 && s.Do == Sample {
		s.On = Selector{All}
	}
	everything := len(s.On) == 0
	if s.On, err = p.choose(s, excluded); err != nil {
		return s, err
	}
	if len(s.On) == 0 && !everything {
		return s, errors.New("'on' leaves no device")
	}
	s.Pick, s.PickSites = 0, 0
	if s.From, err = p.Select(s.From...); err != nil {
		return s, err
	}
	if i := slices.IndexFunc(s.On, func(name string) bool { return !p.Device(name).Joining }); s.Do == Add && i >= 0 {
		return s, fmt.Errorf("%s is a member from the start; to add it, mark it as 'joining' under 'devices'", s.On[i])
	}
	for _, admin := range s.Appoints() {
		if !slices.Contains(p.AdminNames, admin) {
			return s, fmt.Errorf("the lab has no key for %.40q; only a scenario's timed steps can name a new admin", admin)
		}
	}
	if s.Signs() {
		s.InOffice = len(s.Approvals) == 0 && (p.reforms || s.Do == Change)
		s.Approvals, err = p.approvals(s.Approvals)
	}
	return s, err
}

func (p *Plan) approvals(given []Approval) ([]Approval, error) {
	approvals := slices.Clone(given)
	for i := 0; len(given) == 0 && i < p.Quorum; i++ {
		approvals = append(approvals, Approval{Admin: Admin(i)})
	}
	for i := range approvals {
		a := &approvals[i]
		if a.Place = cmp.Or(a.Place, p.Desk(a.Admin)); p.Device(a.Place) == nil {
			return nil, fmt.Errorf("approval %d: admin %.40q has no place %.70q to sign at", i+1, a.Admin, a.Place)
		}
	}
	return approvals, nil
}

func (p *Plan) addStep(s Step) error {
	s, err := p.Resolve(s)
	if err != nil {
		return err
	}
	if s.Each == 0 {
		return p.addResolved(s)
	}
	for i, name := range s.On {
		one := s
		one.On, one.At, one.Each = Selector{name}, s.At+time.Duration(i)*s.Each, 0
		if err := p.addResolved(one); err != nil {
			return err
		}
	}
	return nil
}

// addResolved adds a step with those that lead up to it or undo it.
func (p *Plan) addResolved(s Step) error {
	if len(p.Steps) >= MaxSteps {
		return fmt.Errorf("a scenario has at most %d steps", MaxSteps)
	}
	if s.Logged > p.History.Members-p.logged {
		return fmt.Errorf("'logged' adds up to more than the history's %d members", p.History.Members)
	}
	s.FirstLogged, p.logged = p.logged, p.logged+s.Logged
	if s.Do == Remove {
		for _, name := range s.On {
			p.removed[name] = true
		}
	}
	if s.Stolen {
		if s.At < StolenFor {
			return fmt.Errorf("'stolen' is for a removal at %v or later", StolenFor)
		}
		p.Steps = append(p.Steps,
			Step{At: s.At - StolenFor, Do: Steal, On: s.On, Rate: s.Rate},
			Step{At: s.End() + StolenFor, Do: Behave, On: s.On, Stolen: true})
	}
	lasts := s.For
	s.For, s.Stolen = 0, false
	p.Steps = append(p.Steps, s)
	if lasts > 0 {
		p.Steps = append(p.Steps, Step{At: s.At + lasts, Do: undo[s.Do], On: s.On, Limits: s.Limits})
	}
	return nil
}

// recovery is how long a device is spared after a random fault has ended.
const recovery = 2 * time.Second

func (p *Plan) draw(r Random) error {
	timed := r.Every > 0 && r.From >= 0 && r.Until > r.From
	if !timed || len(r.Faults) == 0 || (r.Until-r.From)/r.Every > MaxSteps {
		return fmt.Errorf("it needs 'faults', 'every', and an 'until' after 'from', for at most %d steps", MaxSteps)
	}
	for _, fault := range r.Faults {
		if _, err := p.Resolve(fault); err != nil {
			return err
		}
	}
	busy := map[string]time.Duration{}
	for at := r.From; at < r.Until; at += r.Every/2 + time.Duration(1+p.random.Int64N(int64(r.Every))) {
		fault := r.Faults[p.random.IntN(len(r.Faults))]
		if fault.At = at; fault.Pick+fault.PickSites == 0 {
			fault.Pick = 1
		}
		step, err := p.resolve(fault, func(name string) bool { return p.removed[name] || busy[name] > at })
		if err != nil {
			continue // every device that it could strike is busy
		}
		for _, name := range step.On {
			busy[name] = at + step.For + recovery
		}
		if err := p.addResolved(step); err != nil {
			return err
		}
	}
	return nil
}
