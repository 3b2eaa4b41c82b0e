package plan

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Schedule says when a poll opens, and how far its close may be moved. Each time is for [ParseTime], or empty for the default.
type Schedule struct {
	Opens         string `yaml:"opens,omitempty" json:"opens,omitempty"`
	EarliestClose string `yaml:"earliest-close,omitempty" json:"earliest_close,omitempty"`
	LatestClose   string `yaml:"latest-close,omitempty" json:"latest_close,omitempty"`
}

// setTimes counts them all from one moment, so that times which are written alike are the same.
func (p *Poll) setTimes(spec *api.JobSpec, now time.Time) error {
	closes, err := ParseTime(p.Closes, now)
	if err != nil {
		return err
	}
	spec.ClosesMs = closes.UnixMilli()
	for _, given := range []struct {
		text string
		ms   *int64
	}{{p.Opens, &spec.OpensMs}, {p.EarliestClose, &spec.EarliestCloseMs}, {p.LatestClose, &spec.LatestCloseMs}} {
		if given.text == "" {
			continue
		}
		then, err := ParseTime(given.text, now)
		if err != nil {
			return err
		}
		*given.ms = then.UnixMilli()
	}
	if spec.EarliestCloseMs == now.UnixMilli() { // which must have come even if this computer's clock is fast
		spec.EarliestCloseMs = now.Add(-records.MaxLifetime / 2).UnixMilli()
	}
	if p.EarliestClose != "" { // one before the opening means at any time
		spec.EarliestCloseMs = max(spec.EarliestCloseMs, spec.OpensMs+1)
	}
	if p.LatestClose == "" {
		spec.LatestCloseMs = organising.DefaultLatestClose(spec, now)
	}
	return checkLife(spec)
}

func checkLife(spec *api.JobSpec) error {
	switch earliest, latest := spec.CloseRange(); {
	case spec.OpensMs != 0 && spec.OpensMs >= spec.ClosesMs:
		return errors.New("the poll must open before it closes, and both times count from the launch")
	case earliest > spec.ClosesMs:
		return errors.New("the earliest close is after the close")
	case latest < spec.ClosesMs:
		return errors.New("the latest close is before the close, and both times count from the launch")
	case spec.Changes > math.MaxUint8:
		return fmt.Errorf("a vote can be changed at most %d times", math.MaxUint8)
	}
	return nil
}
