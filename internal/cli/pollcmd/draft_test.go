package pollcmd

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPreviewFollowsItsFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "draft.yaml")
	handler := previewHandler(file, "/secret")
	for _, c := range []struct {
		draft, path, want string
		status            int
	}{
		{"questions: [{text: Lunch, options: [Soup, Salad]}]", "/secret", "Salad", http.StatusOK},
		{"questions: [{text: Lunch, options: [Soup, Stew]}]", "/secret", "Stew", http.StatusOK},
		{"questions: [{text: Lunch, options: [Soup, Soup]}]", "/secret", `has the option "Soup" twice`, http.StatusUnprocessableEntity},
		{"questions: [{text: Motion, options: [Yes, No, Null]}]", "/secret", `"Null"`, http.StatusOK},
		{"questions: [{text: Rate, kind: scale, labels: [Null, Wenig, Viel], max: null}]", "/secret", `"Null"`, http.StatusOK},
		{"title: Null\nquestions: [{text: Motion, options: [A, B]}]", "/secret", `"Null"`, http.StatusOK},
		{"questions: [{text: NULL, options: [A, B]}]", "/secret", `"NULL"`, http.StatusOK},
		{"---\nquestions: [{text: One, options: [A, B]}]\n---\n", "/secret", "One", http.StatusOK},
		{"questions: [{text: One, options: [A, B]}]\n---\nquestions: [{text: Two, options: [A, B]}]", "/secret", "second document", http.StatusUnprocessableEntity},
		{"questions:\n- text: Site\n  options:\n  - A\n  - B\n  - #1 Harbour", "/secret", "line 6", http.StatusUnprocessableEntity},
		{"questions: [{text: Fee, kind: number, max: 10.000}]", "/secret", "whole number", http.StatusUnprocessableEntity},
		{"questions: [{text: Fee, kind: number, min: 010, max: 20}]", "/secret", "whole number", http.StatusUnprocessableEntity},
		{"questions: [{text: Lunch, options: [Soup, Salad]}]", "/", "not found", http.StatusNotFound},
	} {
		if err := os.WriteFile(file, []byte(c.draft), 0o600); err != nil {
			t.Fatal(err)
		}
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, c.path, nil))
		if response.Code != c.status || !strings.Contains(response.Body.String(), c.want) {
			t.Errorf("%s at %s: status %d, and no %q in %.200s", c.draft, c.path, response.Code, c.want, response.Body)
		}
	}
}
