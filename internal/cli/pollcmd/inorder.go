package pollcmd

import (
	"iter"
)

// inOrder does so many jobs at once, and hands over their results in the order of the jobs.
// It stops at the first error, and has no job running when it returns.
func inOrder[T any](atOnce int, jobs iter.Seq[func() (T, error)], take func(T) error) (err error) {
	type outcome struct {
		result T
		err    error
	}
	var running []chan outcome
	finishFirst := func() {
		first := <-running[0]
		if running = running[1:]; err == nil {
			err = first.err
		}
		if err == nil {
			err = take(first.result)
		}
	}
	for job := range jobs {
		done := make(chan outcome, 1)
		go func() {
			result, err := job()
			done <- outcome{result, err}
		}()
		if running = append(running, done); len(running) >= atOnce {
			finishFirst()
		}
		if err != nil {
			break
		}
	}
	for len(running) > 0 {
		finishFirst()
	}
	return err
}
