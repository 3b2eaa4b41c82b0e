package records

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/wire"
)

// Limits on options' descriptions and links, in bytes.
const (
	MaxDetails = 1 << 20
	MaxLink    = 1024
)

// Describe names some details in a spec, and returns them encoded, to be attached to its request.
// With no entry it names none, and returns nil.
func Describe(spec *api.JobSpec, details *api.Details) ([]byte, error) {
	if spec.DetailsHash, spec.DetailsSize = nil, 0; len(details.GetOptions()) == 0 {
		return nil, nil
	}
	if err := checkDetails(spec, details); err != nil {
		return nil, err
	}
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(details)
	hash := sha256.Sum256(data)
	spec.DetailsHash, spec.DetailsSize = hash[:], uint32(len(data))
	return data, err
}

// ParseDetails decodes and checks the details that a spec names.
func ParseDetails(spec *api.JobSpec, data []byte) (*api.Details, error) {
	if hash := sha256.Sum256(data); !bytes.Equal(hash[:], spec.GetDetailsHash()) || len(data) != int(spec.DetailsSize) {
		return nil, malformed("these are not the details that the request names")
	}
	details := new(api.Details)
	err := wire.UnmarshalKnown(data, details)
	if again, _ := (proto.MarshalOptions{Deterministic: true}).Marshal(details); err != nil || !bytes.Equal(again, data) {
		return nil, malformed("the details are not in their one encoding")
	}
	return details, checkDetails(spec, details)
}

func checkDetails(spec *api.JobSpec, details *api.Details) error {
	if size := proto.Size(details); size > MaxDetails {
		return invalid("the options' descriptions and links take %d bytes, and the limit is %d", size, MaxDetails)
	}
	var last *api.Details_Option
	for _, o := range details.Options {
		switch {
		case o == nil || int(o.Question) >= len(spec.Questions) || int(o.Option) >= len(spec.Questions[o.Question].GetOptions()):
			return invalid("the details are of an option that the poll does not have")
		case last != nil && cmp.Or(cmp.Compare(last.Question, o.Question), cmp.Compare(last.Option, o.Option)) >= 0:
			return invalid("the details are not by rising question and option")
		}
		if err := checkDetail(o); err != nil {
			return invalid("option %d of question %d: %v", o.Option+1, o.Question+1, err)
		}
		last = o
	}
	return nil
}

func checkDetail(o *api.Details_Option) error {
	if o.Description == "" && o.Link == "" {
		return errors.New("its details are empty")
	}
	if err := checkLines(o.Description); err != nil {
		return fmt.Errorf("its description %w", err)
	}
	if err := checkText(o.Link, MaxLink); err != nil {
		return fmt.Errorf("its link %w", err)
	}
	if link, err := url.Parse(o.Link); o.Link != "" && (err != nil || link.Host == "" || (link.Scheme != "https" && link.Scheme != "http")) {
		return errors.New("its link must be a web address, such as https://example.org/project")
	}
	return nil
}
