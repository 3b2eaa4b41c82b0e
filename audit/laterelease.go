package audit

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// WithRelease copies an archive of a locked poll to w, and adds the release that the log has. Unlike [Export], it
// works after the retention. An archive is of one era, so it refuses as TooLate if the network has entered another.
func WithRelease(ctx context.Context, network Network, saved *zip.Reader, w io.Writer, options Options) error {
	files, err := archiveSource{saved}.record(ctx)
	if err != nil {
		return err
	}
	s := &liveSource{client: client.Of(network), job: new(api.Job), timeout: cmp.Or(options.Timeout, defaultTimeout)}
	if err := files.getJSON(pollFile, s.job); err != nil {
		return err
	}
	s.patience.probe = func(ctx context.Context) error {
		_, err := s.client.AnyRecord(ctx, s.job.GetId())
		return err
	}
	asking, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	if err := s.patience.probe(asking); err != nil { // which brings the client into the present era
		return err
	}
	if s.network, err = evidence.NewNetwork(s.client.Genesis()); err != nil {
		return err
	}
	eras := new(api.GetErasResponse)
	_ = files.getJSON(erasFile, eras) // an archive of era 0 has none
	if len(eras.Records) != len(s.network.Eras().Records()) {
		return api.Refuse(api.Reason_REASON_TOO_LATE, "the network has entered another era since this archive was saved, so only its organiser can audit its result")
	}
	release := folder{}
	if err := s.addRelease(ctx, release); err != nil {
		return err
	}
	if release[releaseFile] == nil {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "no gateway shows the release of poll %d", s.job.GetId())
	}
	joined := zip.NewWriter(w)
	for _, part := range saved.File {
		if release[strings.TrimSuffix(part.Name, unavailableSuffix)] != nil {
			continue
		}
		if err := joined.Copy(part); err != nil {
			return err
		}
	}
	return errors.Join(release.writeTo(joined, "."), joined.Close())
}
