package outside

import "testing"

func TestOnlyThisComputerIsReachedWithoutTLS(t *testing.T) {
	for address, want := range map[string]bool{
		"https://example.org/a": true, "http://127.0.0.1:80": true, "http://[::1]/": true, "http://localhost": true,
		"http://example.org": false, "http://localhost@example.org": false, "http://localhost.example.org": false, "example.org": false, "https://": false, "": false,
	} {
		if err := CheckURL(address); (err == nil) != want {
			t.Errorf("%q: %v", address, err)
		}
	}
}
