package rpc

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
)

func TestWhatAVoterHears(t *testing.T) {
	receipt, tooLate := &api.Receipt{Serial: 7}, api.Refuse(api.Reason_REASON_TOO_LATE, "no")
	for _, test := range []struct {
		name    string
		inLine  bool
		receipt *api.Receipt
		err     error
		want    api.Reason
	}{
		{"in line, and then counted", true, receipt, nil, api.Reason_REASON_UNSPECIFIED},
		{"counted before", false, receipt, nil, api.Reason_REASON_UNSPECIFIED},
		{"in line, and then refused", true, nil, tooLate, api.Reason_REASON_TOO_LATE},
		{"refused at once", false, nil, tooLate, api.Reason_REASON_TOO_LATE},
		{"in line, and then an error with no name", true, nil, errors.New("oops"), api.Reason_REASON_UNAVAILABLE},
	} {
		heard := make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !slices.Equal(Tickets(r), []string{"shown"}) || r.Header.Get("Content-Type") != "" {
				t.Errorf("%s: the request is for %s, with %v", test.name, r.URL, r.Header)
			}
			reply := NewReply(w, r)
			if test.inLine {
				reply.Hold(InLine, "given")
				reply.Alive()
				<-heard // so the news must come ahead of the answer
			}
			reply.End(&api.CastResponse{Receipt: test.receipt}, test.err)
		}))
		told := false
		post := Post{Path: CastPath, Body: []byte("ballot"), Tickets: []string{"shown"}, Held: func(_ Place, ticket string) {
			told = ticket == "given"
			close(heard)
		}}
		got, err := post.To(t.Context(), server.Client(), server.URL)
		server.Close()
		_, unnamed := errors.AsType[*connect.Error](err)
		if told != test.inLine || got.GetReceipt().GetSerial() != test.receipt.GetSerial() || api.ReasonOf(err) != test.want || unnamed {
			t.Errorf("%s: in line %v, and then %v, %v", test.name, told, got, err)
		}
	}
}

func TestAVoterHearsThatTheBallotIsStillInLine(t *testing.T) {
	renewed := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := NewReply(w, r)
		reply.Alive() // which says nothing of a ballot that has no place
		reply.Hold(InLine, "")
		for range 3 {
			reply.Alive()
			<-renewed
		}
		reply.End(&api.CastResponse{Receipt: &api.Receipt{Job: 1}}, nil)
	}))
	defer server.Close()
	heard := 0
	var place Place
	post := Post{Path: CastPath, Held: func(p Place, _ string) { place = p }, Alive: func() {
		if heard++; heard <= 3 {
			renewed <- struct{}{}
		}
	}}
	answer, err := post.To(t.Context(), server.Client(), server.URL)
	if err != nil || answer.Receipt.Job != 1 || place != InLine {
		t.Errorf("it heard %v, and then %v, %v", place, answer, err)
	}
}
