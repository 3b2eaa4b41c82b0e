package voters

import "testing"

func TestThePaceRisesAsASurgeNears(t *testing.T) {
	p := pace{waiting: map[int]int{}, cost: 0.01}
	for range 1000 {
		p.add(99.5)
	}
	if far, near := p.makers(0), p.makers(96); far != 0 || near != 3 {
		t.Errorf("ten seconds' work takes %d makers with 100 s to go, and %d with 4", far, near)
	}
	for range 1000 {
		p.remove(99.5)
	}
	if len(p.waiting) > 0 {
		t.Errorf("all are made, and %v wait", p.waiting)
	}
}
