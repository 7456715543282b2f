package report

import (
	"bytes"
	_ "embed"
	"html/template"
)

//go:embed page.html
var pageSource string

// page draws the report as one HTML file that needs nothing else.
func (r *Report) page() ([]byte, error) {
	t, err := template.New("page").Parse(pageSource)
	if err != nil {
		return nil, err
	}
	var plots []template.HTML
	for _, c := range r.timeline.charts() {
		svg, err := c.svg()
		if err != nil {
			return nil, err
		}
		plots = append(plots, svg)
	}
	var out bytes.Buffer
	err = t.Execute(&out, map[string]any{
		"Title": r.title(), "About": r.timeline.scenario.About, "Failure": r.Err(), "Rows": r.rows(), "Report": r, "Plots": plots,
	})
	return out.Bytes(), err
}
