package voting

import "time"

// SlowClock dates a guess as a clock would that is so far behind, or ahead if that is below zero.
func (p *Poll) SlowClock(by time.Duration) {
	p.guess.fromMs -= by.Milliseconds()
	p.guess.toMs -= by.Milliseconds()
}

// GuessAgainFromAnOldList has the poll guessed now, from a list that its gateway dates an hour ago.
func (p *Poll) GuessAgainFromAnOldList() {
	p.guess = guessFrom(agenda{oldMs: time.Now().Add(-time.Hour).UnixMilli()})
}

// GuessAgain has the poll guessed now, from a fresh list that was asked for at some time.
func (p *Poll) GuessAgain(asked time.Time) { p.guess = guessFrom(agenda{asked: asked}) }
