package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// A slowLink answers after a delay, with 20 KB at 50 KB a second.
type slowLink struct{ delay time.Duration }

func (l *slowLink) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(l.delay)
	body, out := io.Pipe()
	go func() {
		defer out.Close()
		time.Sleep(400 * time.Millisecond)
		out.Write(make([]byte, 20_000))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestTheLinkIsMeasuredByItsBestAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := new(slowLink)
		meter := &LinkMeter{client: &http.Client{Transport: link}}
		for _, link.delay = range []time.Duration{time.Second, 300 * time.Millisecond, 5 * time.Second} {
			request, _ := http.NewRequest(http.MethodGet, "http://gateway", nil)
			response, _ := meter.Do(request)
			io.ReadAll(response.Body)
		}
		want := linkEstimate{RoundTrip: 300 * time.Millisecond, Upload: 2 * time.Second}
		if got := meter.Estimate(50_000); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

func TestTheLinkGoesByTheLastGatewaysDate(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ahead, _ := time.ParseDuration(r.URL.RawQuery)
		w.Header().Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
	}))
	defer server.Close()
	meter := &LinkMeter{client: server.Client()}
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"?"+ahead.String(), nil)
		response, err := meter.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if got := meter.Ahead(); got.Round(time.Hour) != max(0, ahead) {
			t.Errorf("a date that is %v ahead is taken for %v", ahead, got)
		}
	}
}
