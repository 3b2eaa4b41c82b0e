package voting

import "time"

// SlowClock dates a guess as a clock would that is so far behind.
func (p *Poll) SlowClock(by time.Duration) {
	p.guess.fromMs -= by.Milliseconds()
	p.guess.toMs -= by.Milliseconds()
}
