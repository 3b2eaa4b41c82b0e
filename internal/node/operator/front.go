package operator

import (
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// leaveToBoxes takes the watched replica's word on whether seats are to listen at boxes.
func (s *seats) leaveToBoxes(left bool) {
	if s.leftToBoxes.Swap(left) != left {
		sleep.Wake(s.tellersChanged)
	}
}

// mindFront keeps up the [seat.Front] while seats are left to the boxes, and wakes those that reach it.
func (s *seats) mindFront() {
	var front seat.Front
	var next <-chan time.Time
	for {
		changed := false
		select {
		case <-s.ctx.Done():
			return
		case <-s.tellersChanged:
			changed = true
		case <-next:
		}
		drivers, left := s.allDrivers(), s.leftToBoxes.Load()
		var jobs []*api.Job
		if next = nil; left {
			next = time.After(seat.FrontEvery)
			for _, d := range drivers {
				jobs = append(jobs, d.proved())
			}
		}
		farBack := front.Advance(jobs, s.ledger.Now())
		for _, d := range drivers {
			is := farBack[d.worker.id]
			if was := d.farBack.Swap(is); !is && (was || (changed && left)) {
				d.step(seat.Tick{})
			}
		}
	}
}
