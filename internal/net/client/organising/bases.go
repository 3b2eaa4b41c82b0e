package organising

import (
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
)

// ErrNobodyPresent is for a majority of those present, when nothing says what they weigh.
var ErrNobodyPresent = errors.New("a majority of those present needs their number, or their weight, in present")

// WeighBases signs into a request's questions what each majority is measured against. It reports whether any is of those present.
func WeighBases(questions []*api.Question, whole, present uint64, decimals count.Decimals) (usesPresent bool, _ error) {
	for _, q := range questions {
		switch of := q.GetBase().GetOf(); {
		case of == api.Question_Base_OF_ROLL && whole == 0:
			return false, errors.New("a poll that begins with no voters can have no majority of its roll")
		case of == api.Question_Base_OF_ROLL:
			q.Base.Weight = whole
		case of != api.Question_Base_OF_PRESENT:
		case present == 0:
			return false, ErrNobodyPresent
		case whole > 0 && present > whole:
			return false, fmt.Errorf("those present are given as %s, and the whole roll has only %s", count.Format(present, decimals), count.Format(whole, decimals))
		default:
			q.Base.Weight, usesPresent = present, true
		}
	}
	return usesPresent, nil
}
