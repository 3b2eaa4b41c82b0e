package resultview

import (
	"cmp"

	"github.com/quorumglass/quorumglass/api"
)

// WhyNoResult goes on from "No result: ". It is for readers who did not run the poll, and do not know the failures' names.
func WhyNoResult(job *api.Job) string {
	switch failure := job.GetFinal().GetFailure(); {
	case job.WasSetAside():
		return "its chair set it aside"
	case failure == api.Failure_FAILURE_TOO_FEW_BALLOTS && job.Spec().GetPaper():
		return "too few voted online to keep each vote secret, and paper ballots cannot decide it alone"
	default:
		return cmp.Or(failuresInWords[failure], failure.Name())
	}
}

var failuresInWords = map[api.Failure]string{
	api.Failure_FAILURE_TOO_FEW_BALLOTS:       "too few voted to keep each vote secret",
	api.Failure_FAILURE_CANCELLED:             "it was cancelled",
	api.Failure_FAILURE_NOT_ENOUGH_OPERATORS:  "the network had too few computers to guard its key",
	api.Failure_FAILURE_RANDOMNESS_TIMEOUT:    "the network could not draw its committee in time",
	api.Failure_FAILURE_KEYGEN_TIMEOUT:        "the network could not make its key in time",
	api.Failure_FAILURE_COMMITTEE_UNREACHABLE: "too many of the network's computers were out of reach for it to take votes",
	api.Failure_FAILURE_DECRYPTION_TIMEOUT:    "the network did not count its votes in time",
	api.Failure_FAILURE_LEDGER_RESET:          "the network lost some of its records and was reset",
	api.Failure_FAILURE_LEDGER_UNAVAILABLE:    "the network was down for too long",
}
