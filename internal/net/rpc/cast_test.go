package rpc

import (
	"errors"
	"net/http"
	"net/http/httptest"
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
			if !IsCopy(r) || r.Header.Get("Content-Type") != "" {
				t.Errorf("%s: the request is for %s, with %v", test.name, r.URL, r.Header)
			}
			AnswerCast(w, r, func(placed func(Place)) (*api.Receipt, error) {
				if test.inLine {
					placed(InLine)
					<-heard // so the news must come ahead of the answer
				}
				return test.receipt, test.err
			})
		}))
		told := false
		got, err := Cast(t.Context(), server.Client(), server.URL, []byte("ballot"), true, func(Place) {
			told = true
			close(heard)
		})
		server.Close()
		_, unnamed := errors.AsType[*connect.Error](err)
		if told != test.inLine || got.GetSerial() != test.receipt.GetSerial() || api.ReasonOf(err) != test.want || unnamed {
			t.Errorf("%s: in line %v, and then %v, %v", test.name, told, got, err)
		}
	}
}

// Whatever comes, such as a proxy's error page, is a receipt to check or an error with a reason.
func FuzzCastAnswer(f *testing.F) {
	f.Add(502, []byte("<html>Bad gateway</html>"))
	f.Add(400, []byte(`{"details":[{"value":"CA8"}]}`))
	f.Add(202, []byte{0x18, 1})
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		receipt, err := parseCastAnswer(status, body)
		switch {
		case err != nil && api.ReasonOf(err) == api.Reason_REASON_UNSPECIFIED:
			t.Errorf("%v has no reason", err)
		case err == nil && status != http.StatusOK && (status != http.StatusAccepted || receipt == nil):
			t.Errorf("status %d passed, with the receipt %v", status, receipt)
		}
	})
}

func TestAVoterHearsThatTheBallotIsStillInLine(t *testing.T) {
	renewed := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		AnswerCast(w, r, func(placed func(Place)) (*api.Receipt, error) {
			placed(Still) // which says nothing of a ballot that has no place
			for _, place := range []Place{InLine, Still, Still} {
				placed(place)
				<-renewed
			}
			return &api.Receipt{Job: 1}, nil
		})
	}))
	defer server.Close()
	heard := 0
	sending := Sending{Renewed: func() {
		if heard++; heard <= 3 {
			renewed <- struct{}{}
		}
	}}
	var word Word
	receipt, err := sending.To(t.Context(), server.Client(), server.URL, func(w Word) { word = w })
	if err != nil || receipt.Job != 1 || word.Place != InLine {
		t.Errorf("it heard %v, and then %v, %v", word, receipt, err)
	}
}
