package visits

import (
	"cmp"
	"math"
	"slices"

	"qmesh/internal/base/lists"
)

// fit returns at most room lines that sum to the same. It frees a quarter of the room, so that it seldom runs.
func fit(lines []Line, room int) []Line {
	if len(lines) <= room {
		return lines
	}
	lines = foldPaths(lines, max(room/2, 2))
	lists.Sort(lines, func(a, b Line) int { return cmp.Or(a.Path.compare(b.Path), cmp.Compare(a.First, b.First)) })
	return slices.Clone(mergeTimes(lines, room*3/4))
}

// foldPaths leaves at most room paths. The half that moved most bytes stay as they are.
// The rest get a line for each machine, and if those are too many, the smallest get one line for each direction.
func foldPaths(lines []Line, room int) []Line {
	paths := heaviestFirst(lines, func(p Path) Path { return p })
	if len(paths) <= room {
		return lines
	}
	const directions = 2
	var exact, blurred [][]Line
	for _, group := range paths {
		if len(exact) < (room-directions+1)/2 && group[0].Path.sharp() {
			exact = append(exact, group)
		} else {
			blurred = append(blurred, group)
		}
	}
	machines := heaviestFirst(slices.Concat(blurred...), func(p Path) Path {
		p.Proto, p.Low, p.High = 0, 0, 0
		return p
	})
	named := min(len(machines), room-directions-len(exact))
	rest := heaviestFirst(slices.Concat(machines[named:]...), func(p Path) Path { return Path{Called: p.Called} })
	lines = slices.Concat(exact...)
	for _, group := range slices.Concat(machines[:named], rest) {
		for i := range group[1:] {
			group[0].absorb(&group[i+1])
		}
		lines = append(lines, group[0])
	}
	return lines
}

// heaviestFirst groups lines, and orders the groups by their bytes.
func heaviestFirst(lines []Line, by func(Path) Path) (groups [][]Line) {
	index := make(map[Path]int, len(lines))
	for _, l := range lines {
		i, known := index[by(l.Path)]
		if !known {
			i, groups = len(groups), append(groups, nil)
			index[by(l.Path)] = i
		}
		groups[i] = append(groups[i], l)
	}
	lists.SortStable(groups, func(a, b []Line) int { return cmp.Compare(Bytes(b), Bytes(a)) })
	return groups
}

// Bytes sums what some lines moved, both ways.
func Bytes(lines []Line) (total uint64) {
	for i := range lines {
		total += lines[i].Sent + lines[i].Received
	}
	return total
}

// mergeTimes joins neighbours on one path until room lines are left. It takes the pair that
// spans least time for its age, so last year blurs into months while the last hours stay sharp.
func mergeTimes(lines []Line, room int) []Line {
	newest := slices.MaxFunc(lines, func(a, b Line) int { return cmp.Compare(a.Last, b.Last) }).Last
	for len(lines) > room {
		best, least := 0, math.Inf(1)
		for i := range lines[1:] {
			a, b := &lines[i], &lines[i+1]
			if blur := float64(b.Last-a.First) / float64(newest-b.Last+period); blur < least && a.Path == b.Path {
				best, least = i, blur
			}
		}
		lines[best].absorb(&lines[best+1])
		lines = slices.Delete(lines, best+1, best+2)
	}
	return lines
}
