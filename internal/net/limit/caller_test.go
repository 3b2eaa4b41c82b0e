package limit

import "testing"

func TestAProxyNamesAClientWithOrWithoutAPort(t *testing.T) {
	const proxy = "127.0.0.1:1"
	for line, want := range map[string]string{
		"192.0.2.1":                    "192.0.2.1:1",
		"192.0.2.1:5000":               "192.0.2.1:1",
		"198.51.100.7, 192.0.2.1:5000": "192.0.2.1:1",
		"2001:db8::1":                  "[2001:db8::1]:1",
		"[2001:db8::1]:5000":           "[2001:db8::1]:1",
		"198.51.100.7, unknown":        proxy,
		"":                             proxy,
	} {
		if Forwarded([]string{"203.0.113.9", line}, proxy) != Remote(want) {
			t.Errorf("%q does not name %s", line, want)
		}
	}
}
