package post_test

import (
	"net/http"
	"net/mail"
	"net/url"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/mailtest"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func statusOf(address string) int {
	response := must(http.Get(address))
	response.Body.Close()
	return response.StatusCode
}

// signIn returns a refresh token. An answer that is not the provider's comes first, and must change nothing.
func signIn(t *testing.T, server post.Server) (token string) {
	consent := must(server.OAuth.Ask(server.User))
	done := make(chan error)
	go func() { done <- consent.Await(t.Context(), func(given string) error { token = given; return nil }) }()
	stray := statusOf(must(url.Parse(consent.URL)).Query().Get("redirect_uri") + "?code=another&state=another")
	if real, err := statusOf(consent.URL), <-done; stray != http.StatusNotFound || real != http.StatusOK || err != nil {
		t.Fatalf("a stray answer got %d, and the real one %d: %v", stray, real, err)
	}
	return token
}

func TestWhatARealServerIsSent(t *testing.T) {
	for name, test := range map[string]struct {
		from, to, hello string
		needsUTF8       bool
		want            []string
	}{
		"plain":       {"polls@example.org", "ann@example.org", "", false, []string{"helo_name example.org\n", "-tls_cipher ", "host_auth xoauth2", `"clicktrack":{"settings":{"enable":0}}`}},
		"named":       {"polls@example.org", "ann@example.org", "office.example.org", false, []string{"helo_name office.example.org\n"}},
		"domains":     {"wahl@Müller.example", "ann@faß.example", "", false, []string{"helo_name xn--mller-kva.example\n", "From: <wahl@xn--mller-kva.example>", "\nann@xn--fa-hia.example\n"}},
		"a recipient": {"polls@example.org", "李@例子.example", "", true, []string{"\n李@xn--fsqu00a.example\n"}},
		"a sender":    {"büro@example.org", "ann@example.org", "", true, []string{"\n<büro@example.org>\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			provider := mailtest.Start(t)
			server := provider.Server
			server.From, server.Hello = test.from, test.hello
			server.Password = must(server.OAuth.Renew(t.Context(), signIn(t, server))).AccessToken
			connection := must(server.Dial(t.Context()))
			defer connection.Close()
			if err := connection.Send(t.Context(), post.Message{ID: "1", To: mail.Address{Address: test.to}}); err != nil {
				t.Fatal(err)
			}
			taken := provider.Taken()[0]
			for _, want := range test.want {
				if !strings.Contains(taken, want) || strings.Contains(taken, "\n-smtputf8\n") != test.needsUTF8 {
					t.Errorf("want %q, and SMTPUTF8 to be %t:\n%s", want, test.needsUTF8, taken)
				}
			}
		})
	}
}

func TestTheLargeProvidersAreAskedForARefreshToken(t *testing.T) {
	for want, application := range map[string]post.OAuth{
		"https://accounts.google.com/ access_type=offline mail.google.com S256":        {Provider: "google", ClientID: "x"},
		"https://login.microsoftonline.com/club/oauth2/ SMTP.Send+offline_access S256": {Provider: "microsoft", ClientID: "x", Tenant: "club"},
	} {
		consent := must(application.Ask("polls@example.org")) // which sends nothing
		go consent.Await(t.Context(), nil)
		for part := range strings.FieldsSeq(want) {
			if !strings.Contains(consent.URL, part) {
				t.Errorf("%s lacks %s", consent.URL, part)
			}
		}
	}
}
