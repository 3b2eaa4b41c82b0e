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

// Limits on a poll's details, in bytes.
const (
	MaxDetails = 1 << 20
	MaxLink    = 1024
	MaxPicture = 128 << 10
)

// Describe names some details in a spec, and returns them encoded, to be attached to its request.
// If they are empty it names none, and returns nil. For a part of an election, the spec must have its roll, breakdowns and electorate.
func Describe(spec *api.JobSpec, details *api.Details) ([]byte, error) {
	if spec.DetailsHash, spec.DetailsSize = nil, 0; proto.Size(details) == 0 {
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
		return invalid("the options' descriptions and links take %d bytes with any pictures and translations, and the limit is %d", size, MaxDetails)
	}
	if err := checkPicture(details.Logo); err != nil {
		return invalid("the logo %v", err)
	}
	if err := checkOptions(spec, details.Options); err != nil {
		return err
	}
	return cmp.Or(checkElection(spec, details), checkTranslations(spec, details), checkConditions(spec, details.Conditions))
}

func checkOptions(spec *api.JobSpec, options []*api.Details_Option) error {
	var last *api.Details_Option
	for _, o := range options {
		switch {
		case o == nil || uint64(o.Question) >= uint64(len(spec.Questions)) || uint64(o.Option) >= uint64(len(spec.Questions[o.Question].GetOptions())):
			return invalid("the details are of an option that the poll does not have")
		case last != nil && byOption(last, o) >= 0:
			return invalid("the details are not by rising question and option")
		}
		if err := checkDetail(o); err != nil {
			return invalid("option %d of question %d: %v", o.Option+1, o.Question+1, err)
		}
		last = o
	}
	return nil
}

func byOption(a, b *api.Details_Option) int {
	return cmp.Or(cmp.Compare(a.Question, b.Question), cmp.Compare(a.Option, b.Option))
}

func checkDetail(o *api.Details_Option) error {
	if o.Description == "" && o.Link == "" && len(o.Picture) == 0 {
		return errors.New("its details are empty")
	}
	if err := checkPicture(o.Picture); err != nil {
		return fmt.Errorf("its picture %w", err)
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

// PictureType returns the media type of a picture that details may have, or else nothing. Neither kind can hold a script, or fetch anything.
func PictureType(picture []byte) string {
	switch {
	case bytes.HasPrefix(picture, []byte("\x89PNG\r\n\x1a\n")):
		return "image/png"
	case bytes.HasPrefix(picture, []byte("\xff\xd8\xff")):
		return "image/jpeg"
	}
	return ""
}

func checkPicture(picture []byte) error {
	switch {
	case len(picture) > MaxPicture:
		return fmt.Errorf("has %d bytes; the limit is %d", len(picture), MaxPicture)
	case len(picture) > 0 && PictureType(picture) == "":
		return errors.New("must be a PNG or a JPEG")
	}
	return nil
}
