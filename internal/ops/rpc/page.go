package rpc

import (
	"embed"
	"net/http"
)

//go:embed page
var page embed.FS

// pagePolicy has the browser hold the page to loading nothing from outside,
// and to running nothing that a peer's words might carry.
const pagePolicy = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"

func pageRoutes() map[string]http.Handler {
	file := func(name string) http.Handler {
		return heavy(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", pagePolicy)
			http.ServeFileFS(w, r, page, "page/"+name)
		}))
	}
	return map[string]http.Handler{
		"GET /{$}":      file("index.html"),
		"GET /page.css": file("page.css"),
		"GET /page.js":  file("page.js"),
	}
}
