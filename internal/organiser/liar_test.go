package organiser

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// A belittler has every gateway give a turnout of none, and one list no rows.
type belittler struct {
	http.RoundTripper
	url string
}

func (b belittler) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Accept-Encoding", "identity")
	response, err := b.RoundTripper.RoundTrip(r)
	method := path.Base(r.URL.Path)
	if err != nil || response.StatusCode != http.StatusOK || (method != "GetJob" && (method != "ListRows" || !strings.HasPrefix(r.URL.String(), b.url))) {
		return response, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	var lie []byte
	if said := new(api.GetJobResponse); method == "GetJob" && err == nil && proto.Unmarshal(answer, said) == nil {
		said.Job.Turnout = nil
		lie, err = proto.Marshal(said)
	}
	forged := *response
	forged.Body, forged.ContentLength = io.NopCloser(bytes.NewReader(lie)), -1
	return &forged, err
}

func TestAFalseTurnoutHidesNoVote(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		urls, link := []string{n.Genesis.Gateways[0].URL, n.Genesis.Gateways[1].URL}, n.NewHTTPClient()
		defer link.CloseIdleConnections()
		var err error
		n.Client, err = client.New(client.Config{Genesis: n.Genesis, Gateways: urls, HTTPClient: &http.Client{Transport: belittler{link.Transport, urls[0]}}})
		o := officeIn(t, n)
		o.must(err)
		o.launchQuietly()
		poll := n.Open(o.poll().Number)
		for voter := range uint32(3) {
			link := o.link(voter)
			pass, err := client.ParsePass(link[strings.Index(link, "qg3"):])
			o.must(err)
			_, err = poll.VoteWith(pass, voting.Answer{0})
			o.must(err)
			time.Sleep(time.Second)
			o.must(o.Refresh(t.Context(), o.id))
			if marked := o.poll().Marked; marked != voter+1 {
				t.Fatalf("%d are marked, of %d who have voted", marked, voter+1)
			}
		}
	})
}

// A miser has one gateway list only the first row of each page, and late.
type miser belittler

func (m miser) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Accept-Encoding", "identity")
	response, err := m.RoundTripper.RoundTrip(r)
	if err != nil || path.Base(r.URL.Path) != "ListRows" || !strings.HasPrefix(r.URL.String(), m.url) {
		return response, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if said := new(api.ListRowsResponse); err == nil && proto.Unmarshal(answer, said) == nil && len(said.Rows) > 1 {
		said.Rows, said.Next = said.Rows[:1], said.Rows[1].Leaf
		answer, err = proto.Marshal(said)
	}
	rest(r.Context(), 2*time.Second)
	forged := *response
	forged.Body, forged.ContentLength = io.NopCloser(bytes.NewReader(answer)), -1
	return &forged, err
}

func TestShortPagesDoNotSetThePaceOfTurnout(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		o := wiredOfficeIn(t, n)
		o.transport = miser{o.transport, n.Genesis.Gateways[0].URL}
		o.open()
		o.stop()
		for voter := range uint32(3) {
			o.must(o.vote(o.link(voter)))
			time.Sleep(time.Second)
		}
		began := time.Now()
		o.must(o.Refresh(t.Context(), o.id))
		if took := time.Since(began); took > 3*time.Second || o.poll().Marked != 3 {
			t.Errorf("%d of 3 are marked after %v", o.poll().Marked, took)
		}
	})
}
